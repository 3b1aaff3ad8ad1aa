# A damaged H.264 file got its notice in half of the runs

A model that tested the inputs' fixes found it, also at 1cce79a. Its runs gave different bytes too, so a repeated `publish` made a new version.

**Cause.** With frame threads, FFmpeg 5.1 conceals a picture and flags it while other threads already use it.

**Fix.** A clip's H.264 or MPEG-4 video is decoded on one thread. A feed keeps two, so its notice can still be missing.

**Cost.** A large source is decoded more slowly. Not timed.

**Test.** `tests/cases/publishing/damage_notice_is_intermittent.py`.
