# One late segment cost a browser its layers for 30 to 45 s

A model that reviewed [the rule for missed layers](bug-missed-layers-make-crowds-swing.md) found it. It broke two stability rules: a jam of 1 s changes no ceiling, and a dropped layer stays away for 15 to 30 s.

**Cause.** Every fall of a browser's layer count was a miss, including the one that follows an ordinary drop of its ceiling.

**Fix.** A fall counts only if it goes below the ceiling, and a fall over several segments counts once. The ceiling follows only the second such fall within 30 s.

**Cost.** A crowd under repeated jams dips once more before it settles. Those jams still lower a browser's ceiling, which is what ends the swings.

**Tests.** `MissedLayerTest`, of which `OneLateSegmentChangesNoCeiling` failed before; `tests/cases/overload/short_jams_cause_layer_herding.py`. The test of the hold now causes two misses.

**Open.** Two jams within 30 s still cost the layers for 30 to 45 s. Both ways to lower that cost make the crowd swing more, so neither was kept. The site is that script's, simulated with seeds 201 to 218.

| | mean herd swings | kbps |
| --- | --- | --- |
| **the second miss, for 30 to 45 s** | 1.4 | 1,428 |
| the second miss, for 15 to 30 s, as after any drop | 2.1 | 1,466 |
| the third miss, for 30 to 45 s | 2.6 | 1,538 |
