# Enhancement layers kept a jammed chain frozen

Found by a model that tested overload at 82b5ee6.

**Symptom.** On six poles in a row, a jam of 0.85 at the first froze every viewer for the rest of the run. With base layers alone, most runs did not stall.

**Trace.** We logged each batch that the backbone sent in one simulation. The first guess, retries of late requests, was a consequence.

1. The jam leaves about 12% of the channel, and the base layers need about 11%. The jammer queues its bursts, so any other airtime is taken back later.
2. The third pole does not hear the jam, and 60 to 98% of its attempts collide. Its requests and pauses hardly arrive.
3. The jammed poles therefore often have no late base layer. They were paused for none of the time as late as 25 s into the jam, on a channel that was 97% busy.
4. Playback's first enhancement layer flowed for another 9 s. Custody of enhancement layers never stopped: each of three senders kept its guaranteed share of up to 2.5%.

**Fix.** A backbone radio near base layers sends no enhancement layer while its channel is saturated. This is a wait and not a pause, since a pause also stops custody of base layers.

| 12 tuning seeds | mean stall ratio |
| --- | --- |
| before | 0.37 |
| transfers wait while the recent busy ratio is over 0.9 | 0.19 |
| and while that of the window is over 0.88 | 0.13 |
| and playback's enhancement layers wait too, with various limits | 0.04 to 0.14, within noise of each other |
| base layers alone | 0.03 |

On seeds 101 to 116 the ratio fell from 0.353 to 0.060, against 0.053 with base layers alone. Good sessions rose from 0.04 to 0.56, against 0.69.

**Tests.** `SaturationTest`; `JamCollapseTest`; `tests/cases/overload/top_layers_freeze_jammed_chain.py`, which is statistical.

**Cost,** together with [the fix of probes](bug-probes-collapse-jammed-site.md), over seeds 911 to 913 unless stated:

| scenario | good sessions | kbps |
| --- | --- | --- |
| jammed-shortcut | 1.000 to 1.000 | 821 to 792 |
| jammed-bridge | 0.999 to 0.998 | 598 to 583 |
| slow-backbone | 1.000 to 0.999 | 669 to 648 |
| jammed-landing, seeds 911 to 925 | 0.815 to 0.843 | 710 to 718 |
| single-radio, narrow-valley | the same | the same |
| 31 generated sites with jams or deaths, one run each | 0.973 to 0.974 | 964 to 964 |

Beside a lasting jam and a live feed, enhancement layers reach custody only once the jam ends.

**Open.** The full run still has fewer good sessions than its control run. `base_priority` cannot see this fault: no request arrives, so no base layer is dropped, and the enhancement layers mostly took
under 10% of the channel. Only the comparison with the control run shows it.

**A second attempt.** [The saturation delay](bug-timeouts-collapse-jammed-site.md) does not help here. On seeds 101 to 132 the stall ratio is 0.114 with it and 0.095 without, against 0.035 and 0.033 with base layers alone.
Enhancement layers stop within 2 s of the jam, but base layers alone keep the jammed poles 98% busy, so the path has no 10% to spare and a delay is hardly ever made up. With the jam there from the start, the ratios are 0.17 and 0.12.
What four layers still add is a manifest of 760 bytes in place of 270, and custody's requests for enhancement layers.
Fewer of those requests gave 0.10 against 0.11, no saturation penalty 0.085 against 0.075, and no background control traffic 0.17 against 0.10, on 24 to 36 tuning seeds.
