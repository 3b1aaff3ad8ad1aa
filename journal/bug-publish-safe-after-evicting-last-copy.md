# `publish --live` said "safe to leave" after the last copy was evicted

Found by a model that tested [the loss of every custodian](bug-safe-after-all-custodians-die.md).

**Symptom.** Three custodians were destroyed, and the camera's backlog then displaced their segments. `publish` exited 0, and the daemon reported no loss.

**Cause.** The daemon never counted a segment that had once been handed over as lost. The client discounted every segment that it had once seen
acknowledged, on the assumption that the daemon had only forgotten the receipts.

**Fix.** Any unacknowledged segment can be lost. The client waits until the daemon has found such a segment on poles or reported it lost, and exits 1
if it is lost.

**Not changed.** Such segments stay evictable. Their custodians may only be partitioned off, whereas the new video that needs the room has no other copy.

**Tests.** `SafeToLeaveTest.SegmentsEvictedAfterTheLossOfEveryCustodian*`, `FeedVersionTest.CountsAcknowledgedSegments*`;
`tests/cases/custody/live_publish_safe_after_evicting_last_copy.py` and `forwarding/orphaned_segments_evicted.py`.
`FeedVersionTest.RemembersAcknowledgements*` expected the client to settle before the daemon's verdict, which was the bug.
