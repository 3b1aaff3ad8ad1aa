# A restarted camera signed a final length that hid acknowledged segments

A model that checked a faulted cluster's history at 82b5ee6 found it. The camera returned on an old disk image, one custodian with an empty disk, and
two later. 3 of 12 segments stayed retrievable.

**Cause.** The inventory passed as complete, and a final revision cannot be raised.

**Fix.** Recovery signs a feed end. Custodians that store more raise it when they learn of it, even if the camera has left. Final revisions that
earlier releases signed stay final.

**Test.** `FeedEndTest.CustodiansRaiseTheEndThatACameraWithAnEmptyDiskSignedWithoutThem`,
`tests/cases/history/feed_recovery_truncates_acknowledged_segments.py`.
