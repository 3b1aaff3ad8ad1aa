# A recording after an MP4 file was dropped if it had another format

Two models that tested publishing at 1cc9473 saw it. MPEG-TS after an MP4 file, or zeros and a second MP4 file, were left out with status 0 and no notice.

**Cause.** The search for an appended file looked only for an `ftyp` box, and stopped at the first invalid one.

**Fix.** The first 8 KiB from an invalid box are probed. MPEG-TS, Matroska, FLV, AVI, ASF, MXF, or zeros and an `ftyp` box get the file refused. Other trailers pass, since cameras and taggers write them.

**Cost.** One more read. A pipe is not checked for this.

**Test.** `tests/cases/publishing/other_format_after_mp4_is_dropped.py`, which failed before the fix.
