# A backward timestamp step dropped the rest of an FLV, Matroska or MP4 clip

A model that tested publishing at 82b5ee6 found it. Two joined recordings of 6 s gave 6 s, with exit 0 and no notice.

**Cause.** Only MPEG-TS-like formats and live sources had their timestamps corrected.

**Fix.** All formats do. The others keep forward steps of up to 24 h as pauses.

The first attempt found resets in an intact Matroska file with 1 frame a second and 8 B-frames, whose derived DTS steps back by 9 s. A comparison of
the encoded bytes of 45 inputs with those of 82b5ee6 showed it. A step now counts only if the PTS confirms it, and all those inputs that 82b5ee6
accepted give the same bytes.

**Tests.** `tests/cases/publishing/backward_timestamps_drop_video.py`; `TimestampCorrectorTest`.
