# Transmit power and the peering threshold

Poles ran at 24 to 30 dBm, which in free space is above the carrier-sense threshold for 500 m, against the 130 m of the scenarios.

The power now follows from the spacing, and the plan's two ranges from the power. Nothing here is measured: it is free-space loss, the standard's
carrier-sense threshold, and one assumption, that the planned rate works 3 dB above that threshold. The standard's minimum sensitivity would need 12 dB, which makes
the interference range four times the range and not 1.41 times. Real chips beat that minimum by an amount that only the field test can tell.

| choice | alternative | why |
| --- | --- | --- |
| one power for the site | one for each pole | The simulator has one range, so the plan could not be simulated. The cost: one long bridge raises every pole's power. |
| the 90th percentile of the spanning tree's links | the median | Dense poles at the stages would halve the range of the rest. |
| links beyond the legal reach are ignored | clamp to the maximum | One mistyped pole would put the whole site at full power. |

The access radio has no such solution. A power that holds a phone at 50 m is heard by another pole for about 500 m in free space, and the power that is heard for only
70 m leaves that phone at -79 dBm before any body is in the way. The model's 70 m needs antennas that point down, which docs/hardware.md says.
