# A dead neighbour was found after 25 to 34 s

Calculated by a model that reviewed [the saturation delay](bug-timeouts-collapse-jammed-site.md), which caused it.

**Cause.** On a saturated channel, probes start after 14 s without a hello. Their seven timeouts were limited to 20 s from the first probe, and not from the last message. A silence report also restarted their count.

**Fix.** The remaining probes share the time until 20 s of silence. Each still waits 0.75 s, so a pole that was paused does not lose its neighbours to late replies. Probes start after 14 s also where the budget
has slowed the hellos, and they then count as urgent. Starting earlier would have brought back the probes of healthy neighbours that the saturation delay removed.

**Test.** `SaturatedChannelTest.DeadNeighborIsDownAfterTheNeighborTimeout` failed without the fix.

**Cost.** Starting at 14 s raised long-range's control airtime from 18.1 to 18.5 s in 90 s, with the same good sessions (one run of seed 5).

**Limit.** An empty control budget still delays probes.
