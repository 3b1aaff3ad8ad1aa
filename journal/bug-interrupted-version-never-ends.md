# A replaced version, or one signed with `--key`, never got its end

A model that checked a faulted cluster's history at 82b5ee6 found it. Sessions and playlists of the version never ended. The `--key` case was a stated
limit.

**Cause.** Recovery looked only at a name's latest version, and needed the feed's own key.

**Fix.** The daemon ends every feed that names it as the origin and has no writer. The feed's record authorises the origin, so the daemon's prefix
does not matter. A feed whose camera never returns still runs: poles cannot tell it from one that records out of range.

**Test.** `FeedEndTest.RestartedDaemonEndsAReplacedVersionOfAnotherKey`, `tests/cases/history/interrupted_version_never_ends.py`,
`tests/cases/history/known_k16_dead_camera_listed_as_running.py`.
