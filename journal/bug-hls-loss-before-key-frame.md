# An HLS segment that lacked its last frames was published with no notice

A model that tested the operator's tools at 1cc9473 found it.

**Cause.** A jump of the continuity counters just before a key frame was taken for the start of the next segment.

**Fix.** It counts as damage if the pictures' timestamps have a gap there too: 1.5 times the longest earlier interval.

**Regression.** The first fix compared with the previous interval, so a variable frame rate got the notice (`variable_rate_playlist_gets_damage_notice.py`).

**Cost.** An intact playlist that restarts its counters and has a pause at a segment's start gets the notice "damaged or spliced".

**Test.** `tests/cases/publishing/hls_loss_before_key_frame_has_no_notice.py`, which failed before the fix.
