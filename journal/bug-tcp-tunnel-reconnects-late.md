# A TCP tunnel reconnected up to a minute late

A model that tested the data path at 82b5ee6 found it. After 90 s of silent drops it connected 62 s after the path had returned.

**Cause.** An attempt had no timeout, so the kernel's SYN backoff applied.

**Fix.** `TCP_SYNCNT` ends an attempt after 3 s, and the next starts at once, with the next resolved address. A timeout of 1 s would never connect over a path with a longer round trip.

**Test.** `tests/cases/forwarding/tcp_tunnel_reconnects_late_after_outage.py`.
