# A base layer for a lossy phone was dropped before the pause began

Found by `bench/fault_sweep.py`, as `base_priority` violations on sites 400252 and 301852. [Earlier attempts](base-distress.md#earlier-pauses-tried-again) changed nothing.

**Cause.** A model traced six such runs. Each site has one radio for poles and phones, and a fault gives some phones over 80% loss. Their retries and backoffs
slow the pole's whole queue to some tens of frames a second, on a channel that is half idle. The pause began only when a base layer had used 30% of its time, and ended before the next segment, while poles two hops away kept sending enhancement layers.

**Partial fix.** `BaseRateMonitor` samples such a radio ten times a second. If base layers for phones are waiting, and fewer than 1/32 of the nominal frames have entered the driver, it renews the longest pause for 2 s.

| fresh seeds 101 to 148 of both sites | runs of 96 with a violation | good sessions | kbps | single-radio, seeds 41 to 46: good sessions, kbps |
| --- | --- | --- | --- | --- |
| before | 22 | 0.875 | 293 | 1.000, 616 |
| **this rule** | 10 | 0.885 | 269 | 1.000, 513 |
| a pause when the backlog, at its measured rate, needs over 1/20 of its time | 7 | 0.883 | 273 | 0.999, 519 |

The last two are within noise of each other, and the rule is the simpler. Requiring a backlog in two successive samples gave 7 violations in 24 tuning seeds of site 400252, against 8 in 18 before: that pause comes too late.

**Cost.** 17% of single-radio's bitrate. A radio that serves only poles or only phones is unchanged.

**Tests.** `BaseRateMonitorTest` tests the rule alone. `tests/cases/simulation/base_layers_are_dropped_beside_top_layers.py` is the script of the bug, which stays open.

**Open.** The remaining runs, and a drop across a partition, as on site 12671. Pauses share the driver's queue with the frames for the lossy phone, so they probably leave late; a queue of their own is untried.
