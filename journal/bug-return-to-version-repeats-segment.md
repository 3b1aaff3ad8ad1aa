# A return to an earlier version repeated its last segments

A model that tested the clients at 1cce79a found it. One camera lost power, a second took the name, and its key was revoked. A session then got segments 0, 1, 2, 3, 4 and 4 of the first version.

**Cause.** Sessions, pages and live playlists joined each version near its live edge, with no memory of an earlier visit.

**Fix.** Each remembers where it left a version, and resumes no earlier. A page is sent the version's record at once, since a dead camera sends no segment.

**Tests.** `ViewerEventsTest.AViewerThatReturnsToADeadCameraGetsNoSegmentTwice`, `LivePlaylistsTest.AReturnToADeadCameraListsNoSegmentTwice`; `tests/cases/forwarding/session_repeats_segment_after_revocation.py`.
