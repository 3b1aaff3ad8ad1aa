# A playlist that lacked its first or last segment files was published as complete

A model that tested the clients at 1cc9473 found it: 2 s of a declared 8 s were published with status 0 and no notice.

**Cause.** libavformat skips a segment that it cannot open. The declared duration was compared with the last timestamp, so any start time hid an equal loss.

**Fix.** For HLS and DASH, the duration that is present excludes the start time. A shorter playlist is refused if the log reported a segment that could not be opened, also while the header was read.
Otherwise it gets a warning, because an intact playlist may round its durations up. A missing segment that leaves the duration whole, as in one rendition, gets the notice of damage.
In DASH a track must also be short, because its demuxer may try a segment past the end (`dash_missing_audio_segment_has_no_notice.py`).

**Cost.** Such a playlist can get a false warning. No run time was measured.

**Test.** `tests/cases/publishing/playlist_with_missing_segments_is_published.py`, which failed before the fix.
