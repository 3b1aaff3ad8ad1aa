# Poles sleep on promises from their guardians

The planner could show every battery empty in the first night, and nothing could be done about it. Poles have no controller and no trustworthy clock, and their links lose frames.

## Who may sleep

| design | result |
| --- | --- |
| the operator signs a list of poles for each turn | rejected on paper: it needs the live links, batteries and custodians of the whole site, and one dead pole makes the list wrong |
| each pole applies a pruning rule to its neighbours' hellos | rejected on paper: two neighbours that decide from one lost hello both sleep, and custodians need not be neighbours |
| **a pole gets a lease from each of a set of guardians (chosen)** | a lost message can only keep a pole awake. One function covers routes, coverage and copies, and the planner calls the same one |

Removing a pole keeps the awake graph connected if a connected set of awake poles dominates its neighbours, and that set cannot sleep meanwhile. Coverage needs only each pole's own Voronoi cell,
because the nearest pole of any point is either awake or has guardians for it. The set is found by removing candidates, the least preferred first, while all duties hold.

- **Turns are aligned** and all poles wake between them. That costs up to 3 of every 20 minutes, but gives a fresh order by battery, and bounds the damage of a guardian's death.
- **The clock is the document's age**, which poles already agree on to a second, plus the signer's time. A wrong wall clock cannot put a pole to sleep in the show.
- **Leases are not stored.** A pole that restarts stays awake for the rest of the turn, which keeps any promise that it has forgotten.
- **The radios** go down through `wifi.sh`, by a file under `/run`. rfkill would need a device that the unit hides, and systemd restores its state at boot, so a power cut during a sleep would boot a deaf pole.
  The restart of `wifi.sh` also repeats the radar rules as at a boot.

## What the tests found

| fault | cause | change |
| --- | --- | --- |
| with real daemons, a clip was still "safe to leave" after a custodian's routes had gone | the recount waited twice for the sleeper's answer, 3 s each time | the count skips it, and the status is unsafe from the notice until a count has ended |
| a false `no_report` alert on one seed of six | probably datagrams that were still routed through a pole that had just gone silent; it was not traced | a notice makes the neighbours suspect that pole at once. Ten seeds then passed |
| in the Wi-Fi guest, the awake pole left its channel to scan | it had no peer. Reading that code showed that any pole which reaches under half of the site scans after 10 minutes | no such scan during a night |
| with real daemons, an announcement that was made on a sleeping pole reached no other pole for the rest of the turn, and a screen on a sleeping pole's cable showed none | only falling asleep depended on the pole's clients | a new record or a crew call wakes the pole, and crew calls keep it awake. Any open page would have been simpler to count, but a phone in a tent would then keep each pole awake |

## The forecast on 400 poles

A grid of 20 by 20 at 50 m with a jitter of 10 m, links of 90 m, `idle_w = 6`, `sleep_w = 2.5` and `sleep_hours = 7`, seed 1. A night needs 72 Wh without sleep.

| access range | mean saving a night | batteries of 70 Wh that run out (all, without sleep) |
| --- | --- | --- |
| 50 m | 6.9 Wh | 112 |
| 60 m | 9.4 Wh | 0 |
| 75 m, 90 m | 9.9 Wh | 0 |

Beyond 60 m the routes limit the saving, to just under half of the poles. Guardians two hops away would probably let more sleep, and were not tried. The protocol itself has run on 12 poles in virtual time, and on 3 real ones.
