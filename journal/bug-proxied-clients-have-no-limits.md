# One client behind a local proxy could take the core and every connection

A model listed it among the known bugs at 82b5ee6, and another reproduced it at 1cce79a.

**Symptom.** One client held all 4,096 connections, so the next was refused. One WebSocket took 99% of a core.

**Cause.** A proxy stands for many clients, so connections from the gateway's own address were exempt from every limit.

**Fix.** Such a request counts against the last address in its `X-Forwarded-For`, until its response is sent. It is per request because a proxy reuses connections. The same client now gets
1,024 connections and 17% of a core. The cap is a quarter of the total and not 32, because the runbook lets an office behind NAT use a local proxy with no setting.

**Tests.** `ServerTest.*Prox*`; `tests/cases/gateway/proxied_client_has_no_limits.py`, which connects as a proxy does. No real proxy was run.

**Remains.** Without the header the gateway cannot tell the proxy's clients apart. One budget for them all would let the greedy client starve the others, and cap the relay at 22% of a core.
A budget for each connection does not help either. One client with many connections sends the same bytes from the same address as many clients with one each, so any rule that limits the first refuses an audience of that size.
A proxy that passes on a client's own header unchanged lets that client choose its address. Parsing a request's header is not charged.
