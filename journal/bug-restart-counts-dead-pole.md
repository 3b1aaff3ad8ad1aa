# A restart counted a destroyed pole towards "safe to leave"

A model that tested custody at 82b5ee6 found it. `publish` rightly waited on a site that never had three poles at once, and exited 0 within a second of its daemon's restart.

**Cause.** The start took three stored receipts for a completed hand-over, without the rule that all three be recent.

**Fix.** A segment is handed over at the start only if it is also in the released ranges. A power loss in the 2 s after a hand-over therefore needs new receipts.

**Test.** `SafeToLeaveTest.RestartCountsNoReceiptOfAPoleThatDiedBeforeTheHandover`; the case `restart_counts_dead_pole_as_safe`.
