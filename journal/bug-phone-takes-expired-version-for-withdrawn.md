# A repeated `get` on a phone took an expired version for a withdrawn one

A model that tested the clients at f03c3d0 found it. With the camera's clock an hour ahead, the repeat replaced the file by one without that version.

**Cause.** A phone has no history, and its pole gives one error for expiry and withdrawal. The download told them apart by `retain_until`, which is by the publisher's clock.

**Fix.** If a version with a retention period gets that error before its `retain_until`, it is unknown: its segments stay in `FILE.partial`, and the file is not replaced without `--force`.

**Cost.** After a real withdrawal of such a version, a phone needs `--force` to resume, and keeps that version's segments in `FILE.partial`.

**Test.** `gateway/phone_get_drops_expired_version_as_withdrawn`.
