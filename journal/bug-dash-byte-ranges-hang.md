# `publish` hung on a DASH recording with byte ranges

A model that tested the publishing fixes saw it, with `ffmpeg -f dash -single_file 1`. ffmpeg 5.1 hangs on it too.

**Cause.** The demuxer returns corrupt packets for the ranges of a local file, and then loops, already as it opens the manifest, in a read that SIGINT does not end.

**Fix.** A manifest that has `mediaRange` in its first 8 MiB is refused with that cause. A first fix searched only 4 KiB (`dash_long_header_hangs.py`).

**Cost.** A manifest is read twice.

**Test.** `tests/cases/publishing/dash_with_byte_ranges_hangs.py`, which failed before the fix.
