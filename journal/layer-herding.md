# Layer herding

Viewers changed quality three to four times a minute. Two loops acted on each viewer: the airtime controllers on its path, and a receiver
that dropped layers and probed. [docs/layer-control.md](../docs/layer-control.md) describes the one loop that replaces them.

Figures are single runs on small generated sites with seeds 1 to 18, which were also used for tuning. Good ratios are means, kbps
geometric means, switches a minute medians, and swings totals. The commit "Prototype layer-control variants behind environment variables"
has the forwarder's variants; those of the gateway were not kept.

## Browsers

| twelve sites | good | kbps | switches | swings |
| --- | --- | --- | --- | --- |
| old loop, before the last hop left room for hidden poles | 0.991 | 1,134 | 3.6 | 17 |
| new loop, the same | 0.988 | 1,275 | 2.0 | 7 |
| old loop, with that room and some later changes to admission | 0.997 | 1,022 | 3.3 | 16 |
| new loop, with that room | 0.995 | 1,153 | 2.2 | 8 |
| and segments with enhancement layers as best effort (kept) | 0.995 | 1,099 | 2.2 | 6 |

The target of 1.5 switches is missed. About a third to a half of those that remain are dips of one segment.

We first blamed stalls on responses that were too large for the buffer. In fact nearly every traced stall followed the
disassociation of a phone whose transfer was slow. Each row is one change, before the room for hidden poles:

| seven sites | good | kbps | switches |
| --- | --- | --- | --- |
| new loop | 0.966 | 1,101 | 2.1 |
| subtract unacknowledged bytes from a response's budget | 0.967 | 1,103 | 2.1 |
| base layers until 2.5 s are buffered | 0.967 | 1,070 | 2.2 |
| pause above a base load of 0.6 | 0.964 | 1,100 | 2.4 |
| access utilization lower by 0.25 | 0.976 | 963 | 1.8 |
| enhancement layers as best effort | 0.971 | 1,040 | 3.3 |

On four of them, a pause for every transfer slower than 0.3 s raised good sessions from 0.977 to 0.994, but gave 750 kbps for 1,216 and 8.9 switches.

## Nodes

The new loop alone gained nothing on twelve sites: 3.6 switches against 3.4. In one run, a clip that was published during a jam stayed
unknown for 20 s, which left 0.69 good sessions. The cause was not found, and it did not recur in six later variants.

| six sites, with no receiver loop | kbps | switches | swings |
| --- | --- | --- | --- |
| beacons filled to 0.96 | 1,566 | 3.8 | 10 |
| to 0.91, with more room for a new layer | 1,635 | 2.8 | 2 |
| to 0.81, and an immediate drop above 0.96 (kept, as 0.8) | 1,577 | 2.4 | 2 |
| to 0.76 | 1,481 | 2.4 | 3 |

Removing the receiver's loop changed nothing for browsers: 1,098 against 1,096 kbps on eight sites.
