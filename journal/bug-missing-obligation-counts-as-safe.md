# A lost ledger page made a clip "safe to leave"

A model that tested custody at 82b5ee6 found it. After one damaged index page on a publisher, `publish` exited 0 while each pole had 168 of 300 segments.

**Cause.** A segment with no obligation counted as acknowledged.

**Fix.** Only the ranges in `released/1/` count, and a start recreates the obligation of every other segment. See [positive-evidence.md](positive-evidence.md).

**Test.** `LostPublisherKeysTest`, `SafeToLeaveTest.ClipThatHasLostASegmentAndItsObligationFails`; the case `damaged_publisher_index_reports_safe`, which now accepts only exit status 0 or 1.
