# One slow reader made an idle pole refuse new viewers

A model that tested the gateway at 82b5ee6 found it. At 15 kB/s, one address lowered the measured capacity from 8.5 to 0.35 MB/s.

**Cause.** `ResponseQueue` took three responses with enough unacknowledged bytes for a saturated radio, even if they had one client and waited for its receive window.

**Fix.** A client's responses count as one. A response does not count while `TCP_INFO` shows a closed window and nothing in flight, which covers several addresses too.
Capping the counted bytes at the peer's window was the other candidate; it would also hide real saturation behind the small windows of new connections.

**Tests.** `tests/cases/gateway/slow_reader_closes_idle_pole.py`; `ResponseQueueTest.SlowReadersDoNotLowerTheCapacity`.
