# With a long site prefix, a pole that refused a release was `silent`

A model that tested the operator's tools at 82b5ee6 found it. `send` exited with 0.

**Cause.** The report outgrew its datagram, because only its optional members could shrink.

**Fix.** Labels, links, the error's text and lost poles shrink too. A pole that has a route but sends no report now fails the command, which covers older poles, and prefixes so long that the certificate alone fills the datagram.

**Test.** `tests/telemetry/telemetry_service_test.cpp`, `tests/cases/fleet/long_prefix_hides_refusal.py`.
