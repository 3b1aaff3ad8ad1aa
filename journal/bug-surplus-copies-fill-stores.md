# Poles that went off every night filled the stores

Found by a model that tested custody at 82b5ee6, with [low batteries](bug-low-batteries-multiply-copies.md).

**Cause.** No copy was ever released.

**Fix.** `SurplusReleaser`. Each part answers one way in which a release could lose video or never happen:

| risk | rule |
| --- | --- |
| The promise names the three poles that the publisher saw. | A receipt to a publisher makes the copy permanent, durably, before it is sent. |
| Two poles release at once, each counting the other. | A pole that confirms abandons its own attempt. The last to begin is confirmed by three that stay. |
| A receipt is old, or from before a partition. | Each batch has its own nonce and 10 s. |
| The returning poles' disks have rotted. | They read and verify before they confirm. |
| Others go on counting the released copy. | The epoch changes. A stored range tells the audit a released copy from a lost one. |
| A replacement never hears of the poles that were off. | It inherits the earliest holders. |

Two designs were rejected on paper. If the newer copy yields, a pole that takes a segment again is both older and newer than another. If offers name the lost
poles among the other custodians, one long night pushes the originals out of the list of six, and separate groups of three remain.

**Wrong guess.** The list was first sent only to poles that the sender had just chosen. A pole that a publisher had once named, and that never got the segment, is asked without
being chosen, and then kept its copy on 28 of 80 seeds.

**Cost.** Each release reads the segment on at least three poles. Copies from earlier releases stay, since no record says which of them a publisher has seen.
So do those that a publisher hands over again because all custodians were off.

**Tests.** `SurplusTest`, `NightlyOutageTest`; `custody/returning_poles_keep_surplus_copies`. `RepairTest.NightsOfLowBatteries*` expected six copies for ever, and now three by day.
