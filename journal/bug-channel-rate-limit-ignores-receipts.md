# Receipts and binary messages escaped the rate limit of `/channel`

A model that tested the clients at 82b5ee6 found it. 5,000 receipts, or malformed binary messages, left the connection open.

**Cause.** Only status messages reached the session's budget.

**Fix.** Every message passes `PageSession::admit_message`, except as many receipts and chunks as the pole has asked for.

**Test.** `tests/cases/gateway/channel_rate_limit_ignores_receipts.py`.
