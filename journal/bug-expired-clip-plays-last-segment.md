# An expired clip played its last segment, and ended with success

A model that tested the core at 1cce79a found it in a recorded history. The clip had expired, and a cut of its end was active.

**Cause.** The source of a cut still resolves. `get_playback_start` clamped "no segment is left" to the last segment, which the cut keeps available.

**Fix.** Sessions, pages and playlists check that a segment is left when they open a stream, and otherwise fail with `withdrawn`. `get` says that it has expired.

**Test.** `tests/cases/directory/session_plays_last_segment_of_expired_clip.py`.
