# One HTTP request ended the daemon

A model that tested the gateway at 82b5ee6 found it. A path of 22,000 `|` characters ended any pole that redirects to HTTPS.

**Cause.** Escaping tripled the path, the redirect copied it into `Location`, and Beast throws for a field of 64 kB. Nothing caught an exception of one connection.

**Fix.** A response with a field over the header limit becomes 414. Every handler of a gateway connection runs in `Connection::run_isolated`, which closes that connection and counts
`drop.gateway_handler_failed`. `ElementStream` does the same for the control socket, the NDN socket and TCP tunnels. The daemon ignores SIGPIPE and SIGXFSZ, which a log line could raise.
I did not catch around the scheduler's timers: an exception there is a fault of the node's own state, and a restart is the safer answer.

The new fuzz target `gateway` sends its input to the routes of a real daemon, WebSockets included, and fails if that counter rises.

**Tests.** `tests/cases/gateway/long_url_crashes_https_pole.py`; `ServerTest.AnExceptionClosesOnlyItsConnection` and `RefusesARequestWhoseResponseWouldHaveAnOversizedField`; `fuzz.gateway`.
