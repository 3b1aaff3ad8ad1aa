# Small WebSocket messages took a pole's whole core

A model that tested the clients at 82b5ee6 found it. One address took 94 to 96% of a core, where the manual allows 22%.

**Cause.** `CpuLimiter` charged only the time inside a handler. For a tiny message the event loop, the limiter's timer and its own clock readings cost several times more.

**Fix.** Each task is also charged 16 times the cost of one clock reading, measured at that moment, so the charge follows the host's speed. The same floods now take 17 to 18%, in one run.

**Cost.** One more clock reading for each task.

**Test.** `tests/cases/gateway/websocket_flood_escapes_cpu_limit.py`.
