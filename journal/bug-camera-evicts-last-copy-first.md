# A camera evicted segments whose custodians were silent before segments with three copies

It was a documented limit, from a model's test of [`publish --live`](bug-publish-safe-after-evicting-last-copy.md).

**Cause.** All released segments shared one queue, oldest first, and its limit of 1 GiB, however much of the disk was free.

**Fix.** A released segment with fewer than three copies is retained: it is exempt from the limit, and is evicted last.

**What cannot be fixed.** If the store holds only such segments and unacknowledged ones, the next segment displaces one or is itself lost. The new one certainly has no
other copy, while silent poles may return. So the old one goes, and `publish` reports it unless they do.

**Test.** `CurrentCopiesTest.CameraEvicts*`. `SafeToLeaveTest.SegmentsEvictedAfter*` now needs a failed write of video to cause its eviction.
