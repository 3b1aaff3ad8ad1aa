# No failover from a link that dropped only large frames

Found by a model that tested forwarding at 82b5ee6.

**Symptom.** When the link in use began to drop datagrams over 1,200 bytes, a session got no segment for 45 s, although a second path existed.

**Cause.** Every status counted as a reply, so the neighbour was never silent.

**Fix.** A status says whether its sender has the whole base layer. If it has, and the layer stops for 1.5 s on a channel that is under half busy,
the requester avoids that neighbour for 40 s and records an outage. Three outages raise the link's cost, which opens longer paths too.

A first version lacked the flag. By reading, every pole downstream of a fault would then have accused its own parent. The limit on the busy ratio
keeps detours off a saturated channel, where base layers wait that long in queues.

**Tests.** `FailoverTest.PoleLeavesALinkThatDropsLargeFrames` and `.PoleTakesALongerPath*`; `tests/cases/forwarding/no_failover_from_link_that_drops_large_frames.py`.

**Limit.** Only base layers are watched, because enhancement layers may be paused or paced. A download whose base layers are all cached stays on such
a link until some other base layer needs it. The pole tries the link again after 40 s, which can stall a segment for 1.5 s.
