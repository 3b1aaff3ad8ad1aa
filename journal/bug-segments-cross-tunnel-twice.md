# Segments crossed a tunnel with ordinary latency twice

Found by a model that tested forwarding at 82b5ee6.

**Symptom.** Over a lossless tunnel with a round trip of 150 ms, a clip took twice its size.

**Cause.** The first timeout is 22 ms, and only a status for the latest request gave a sample of the round trip. So there never was one. Retries that arrived after
the delivery had ended started it again.

**Fix.** On a tunnel, a status for the first unanswered request gives a sample too. The first sample also sets a deviation, as in RFC 6298. A permanent margin of half a round trip
was tried first, but slows every repair. Radios are unchanged: a long round trip there is a wait for the channel.

**Tests.** `TunnelTest.LearnsARoundTripTimeThatExceedsTheTimeout`; `tests/cases/forwarding/segments_cross_delayed_tunnel_repeatedly.py`.

**Limit.** The requests of the first round trip after a node starts are still repeated.
