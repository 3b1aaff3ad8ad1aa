# NDN clients got expired segments

Found by a model that tested forwarding at 82b5ee6.

**Symptom.** The NDN socket served an expired segment of a running feed, while the control socket answered `withdrawn`.

**Cause.** Only the lookup in the cache checked for expiry. Its miss started a fetch, which found the same bytes.

**Fix.** `SegmentReader::Fetch`, which every such fetch and readahead uses, checks before each attempt and before it returns a result.

**Tests.** `ClientIsolationTest.ExpiredSegmentOfARunningFeedGetsNoRoute`; `tests/cases/forwarding/ndn_socket_serves_expired_segment.py`.
