# With no pole, a download failed on a peer that had only the base layer

Found by a model that tested forwarding at 82b5ee6.

**Symptom.** `get` ended with "only 1 of 4 layers arrived", although another phone in range had all four.

**Cause.** A peer query named no layer count, and a phone left its peer only if no layer at all had arrived.

**Fix.** Queries and offers carry the least layer count. A phone leaves a peer that sends nothing of a download for 1.5 s. Playback still takes any
peer with the base layer.

**Tests.** `FailoverTest.DownloadLeavesPeersThatHaveOnlyTheBaseLayer`; `tests/cases/forwarding/phone_keeps_peer_that_lacks_layers.py`.

**Cost.** One more byte in peer messages.
