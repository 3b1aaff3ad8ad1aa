# A codec change in FLV dropped the rest of the track

A model that tested the clients at 82b5ee6 found it. The rest was padding.

**Cause.** libavformat starts a new stream, and only an MPEG-TS PID could have a successor.

**Fix.** An FLV stream can too.

**Tests.** `tests/cases/publishing/flv_codec_change_drops_track.py`.
