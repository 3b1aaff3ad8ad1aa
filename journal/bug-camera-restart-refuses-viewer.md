# A camera restart ended a playing session with `congestion`

A model that tested the clients at 1cce79a found it. The [admission rule for tunnels](bug-full-tunnel-admits-viewers.md) had caused it.

**Symptom.** Behind a tunnel with no room for another base layer, a session ended with "no capacity for a new viewer" when its camera restarted.

**Cause.** The tunnel counts a flow for 4 s after its last request, and the new version has another id. The session also counted as new again with each version.

**Fix.** A running feed takes over the capacity of another version of its name, unless its base rate is higher. A session that has delivered a segment never ends on a refusal.
A viewer who changes video competes with its own previous flow too, so a node's sessions retry refusals for 10 s after one of them has stopped playing.

**Rejected.** Ending a flow at a cancellation misses clips, which have no request pending between segments, and pages, whose prefetches are not cancelled.

**Cost.** Behind a full tunnel, another video starts only once the old flow has expired. A true refusal in those 10 s is reported late.
If some viewers stay on the old version, the tunnel carries both.

**Tests.** `TunnelTest.AdmitsTheNextVersionOfAFeedThatItCarries`; `tests/cases/forwarding/session_refused_at_camera_restart.py` and `session_refused_at_change_of_feed.py`.
