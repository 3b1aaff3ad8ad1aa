# An online camera hid segments that custodians held

Found by a model that tested custody at 82b5ee6, in two forms: after a restart of the camera's daemon, and with the camera's disk full.

**Symptom.** `get` of an acknowledged part of a feed, or of a cut of it, ended in `timeout` on a pole whose route to the camera passed no
copy. It succeeded once the camera was switched off.

**Cause.** The origin held a request as "not yet published" if the stream had no length and the segment lay above the last one on its disk.
That is also true of evicted segments, of those that a full disk never took, and of a version that nothing writes any more. It never refused,
so no pole searched.

**Fix.** The origin waits only if an open writer's count is at most the segment number. The lookup of a feed's newest segment had the same
mistake, so it now takes the higher of the disk's last segment and the cached edge.

**Tests.** `UnproductiveHolderTest.OriginWithNoWriter*` and `.OriginWithAFailingDisk*`; `tests/cases/custody/camera_hides_evicted_feed_version.py`
and `full_camera_hides_running_feed.py`.

**Cost.** Between a camera's restart and the end of its interrupted version, requests for that version's next segments start searches, as they
do while the camera is off.
