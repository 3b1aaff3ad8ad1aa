# A session failed after its last segment because of an outage that was over

The model that fixed [the skipped recording](bug-session-skips-replaced-recording.md) saw it in that bug's script: the session got every segment and then `not_ready`.

**Cause.** A node keeps a failed inventory's result for 15 s, and a session took that result as final.

**Fix.** A session waits 30 s for a confirmed end, as an HLS player does. The node repeats the inventory in that time.

**Rejected.** An immediate new inventory can fail again while routes converge, and a crowd that reaches the end would start many.

**Cost.** While three poles stay silent, the error comes 30 s later.

**Tests.** `ViewerEventsTest.AnEstimatedEndIsConfirmedIfSilentPolesReturnSoonAfterIt`; `tests/cases/gateway/session_skips_rest_of_replaced_feed.py` now requires the end.
