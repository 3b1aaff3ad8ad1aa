# Timeouts collapsed a jammed site

Found by a model that swept generated sites. [The fix of probes](bug-probes-collapse-jammed-site.md) left it open.

**Symptom.** On site 9439009, a jam of 0.76 on a side branch froze nearly all viewers for the rest of the run, with base layers alone too. Site 9439080 collapsed with no jam, and jammed-landing was worse than its control run.

**Trace.** We counted each backbone message by its reason. Enhancement layers stopped within 2 s of the jam. Then, with base layers alone:

| a second, on the whole site | before the jam | 2 to 10 s into it |
| --- | --- | --- |
| first requests | 56 | about 30 |
| repeats of unanswered requests | 8 | about 220 |
| probes and their replies | 40 | 350 to 700 |
| datagrams and their acknowledgements | 25 | 150 to 230 |
| pause reports | 2 | about 110 |
| parents lost | 0 | about 25 |

Backoffs advance only in idle time, so in a jam a frame waits for hundreds of milliseconds. Every timeout was shorter than that. Each repeat added a contender, 40% of attempts collided,
and healthy neighbours seemed silent. Requests and control took 0.17 of the channel, and base layers 0.09 in place of 0.16.
On jammed-landing, the saturation penalty also changed the cost of every link inside the jam, at different times. That caused about 400 route broadcasts a second.

**Fix.** One measured [saturation delay](../docs/design/routing.md) lengthens all those timeouts. Earlier attempts lengthened one at a time, and any one that remains keeps the channel full.
Only the links into a saturated area are penalised. `base_priority` now also reports a base layer that is missed in such a collapse.

| site 9439009 for 62 s, 4 to 8 tuning seeds | good sessions |
| --- | --- |
| longer timeouts for requests alone | 0.47 |
| for probes, hellos and acknowledgements alone | 0.28 |
| for both, but not for missed hellos | 0.42 |
| for all | 0.90 to 0.98 |

| seeds 101 to 110: good sessions, stall ratio | before | after |
| --- | --- | --- |
| site 9439009 for 70 s | 0.06, 0.440 | 0.82, 0.044 |
| jammed-landing | 0.87, 0.015 | 0.94, 0.006 |

**What failed.**

| attempt | result |
| --- | --- |
| A delay from the first saturated sample on | Ordinary bursts had it for up to 20% of the time. On 41 sites, herd swings rose from 35 to 59 |
| The delay also where only a neighbour is saturated | On a jammed chain the stall ratio rose from 0.07 to 0.62. A pole that does not hear the jam loses most frames, and needs prompt retries |
| 1 s more before any retry, in place of the check of the driver's queue | jammed-landing 0.82, against 0.94 |
| The delay on a chain that its own base layers fill | `OverloadedChainFreezesViewersOnlyForItsDeficit` failed on 6 of 10 seeds, against 2. |
| The delay with few contenders, except where base layers take 30% | jammed-bridge was below 0.99 on 3 of 17 seeds, once at 0.64, against 1 of 17 before and none now. Hence there is no delay with few contenders |
| No video category for silent poles | 0.94 against 0.98 |
| Hellos three times as far apart | 0.67 against 0.74 on 9439009 (70 s, 12 seeds) |
| No background control traffic during saturation | 0.85 against 0.78 there, but route repairs would stop for as long as a jam lasts |
| Pause reports during saturation, as before | 0.84 against 0.95 |

**Tests.** `JamCollapseTest.AJamOnASideBranchStartsNoStormOfRetries`, `SaturationDelayTest`, `SaturatedChannelTest`, `BasePriority.DetectsAMissedBaseLayerInACongestionCollapse`.

**Cost.** A pole that dies inside a jam is found some seconds later, and a lost datagram is repeated 1.5 s later there.

**Open.** Site 9439009 has about 10% to spare in its jam, by estimate, and 5 of 10 fresh seeds stay below 0.9 good sessions. Poles beyond the jam's far side are hidden from the main field, and their retries collide there.
jammed-landing still fails its control run: 0.96 against 0.996 on seeds 911 to 913, measured before the last row above.
The checker misses a jam in which requests and control take under 10% of the channel, as on a chain.
