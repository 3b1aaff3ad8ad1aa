# No failover from a link that dropped only large frames

Found by a model that tested forwarding at 82b5ee6.

**Symptom.** When the link in use began to drop datagrams over 1,200 bytes, a session got no segment for 45 s, although a second path existed.

**Cause.** Every status counted as a reply, so the neighbour was never silent.

**Fix.** A status says whether its sender has the whole base layer. If it has, and the layer stops for 1.5 s on a channel that is under half busy,
the requester avoids that neighbour for 40 s and records an outage. Three outages raise the link's cost, which opens longer paths too.

A first version lacked the flag. By reading, every pole downstream of a fault would then have accused its own parent. The limit on the busy ratio
keeps detours off a saturated channel, where base layers wait that long in queues.

**Tests.** `FailoverTest.PoleLeavesALinkThatDropsLargeFrames` and `.PoleTakesALongerPath*`; `tests/cases/forwarding/no_failover_from_link_that_drops_large_frames.py`.

**Downloads.** At first only base layers were watched, so a download whose base layers were cached never finished. The flag now describes the lowest layer that the request lacks,
and is clear during a pause. Enhancement layers may be paced, so a transfer counts as stuck only after 3 s with no symbol on the whole face.
`FailoverTest.PoleThatHasTheBaseLayer*`, `.PoleDoesNotBlame*` and `download_stays_on_link_that_drops_large_frames.py` test it.

**Limit.** On a radio, symbols from other neighbours postpone that detection. The pole tries the link again after 40 s, which can stall a segment for 1.5 s.
