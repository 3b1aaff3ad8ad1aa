# A recording after an MP4 file was dropped if it had another format

Two models that tested publishing at 1cc9473 saw it. MPEG-TS after an MP4 file, or zeros and a second MP4 file, were left out with status 0 and no notice.

**Cause.** The search for an appended file looked only for an `ftyp` box, and stopped at the first invalid one.

**Fix.** The first 8 KiB from an invalid box are probed. MPEG-TS, Matroska, FLV, AVI, ASF, MXF, or zeros and an `ftyp` box get the file refused. Other trailers pass, since cameras and taggers write them.

**Cost.** One more read. A pipe is not checked for this.

**Test.** `tests/cases/publishing/other_format_after_mp4_is_dropped.py`, which failed before the fix.

**The whole kind.** An MP4 file after MPEG-PS was dropped too, so all 144 pairs of 12 formats were published. Two causes accounted for the silent losses. MPEG-PS, NUT, Ogg, Y4M and raw H.264 had no signature
in the search. And the demuxers of MPEG-PS, NUT and raw bitstreams search any data for packets, so the other file need not follow their last one. Such a file is now searched as a whole, and FFmpeg's probe must confirm a short signature.
One pair remains: raw H.264 after MPEG-PS, which may hold the same bytes in its packets. The test is `recording_of_other_format_is_dropped.py`.

**Pipes.** The last 64 MiB of a pipe, which other formats' checks use, are not enough for these formats, so their bytes are searched as they pass. For pipes of 187 to 332 MB, `publish` took 1.5 to 1.7 s more of
4.4 to 7.8 s of CPU time, in one run each. A live pipe is not searched.
