# A second file in a pipe was dropped, and truncated Ogg and SWF were published

It was a documented limit of 1cc9473. `cat a.mp4 b.mp4 | ridgecast publish NAME -` published the first file and exited with 0. So did FLV and WMV.

**Cause.** The search for another header, and the check of the last Ogg page, had to seek. Nothing read the size in an SWF header.

**Fix.** For a piped ASF, FLV or Ogg input, `RecordingStream` keeps the bytes from shortly before the last packet on, and the checks of a file run on those.
It is the history that MPEG-TS already had. Over 32 MiB after the last packet is refused without a search. The MP4 demuxer logs a second `moov` box.

**Failure.** The first fix read the boxes after an MP4 file's last packet. The demuxer had already passed them, so it worked only within the stream's buffer (`large_appended_mp4_in_pipe_is_dropped.py`).

**Cost.** Up to 64 MiB of memory for such a pipe. A piped ASF, FLV or Ogg clip is complete only when its writer closes the pipe.

**Rejected.** Saving every pipe to a file first: raw video would need about 90 MB of disk for each second. Wrapping the stream before libavformat opens it would drop the pipe's protocol whitelist.

**Tests.** `appended_recording_in_pipe_is_dropped.py`, `truncated_ogg_pipe_is_published.py` and `truncated_swf_is_published.py` in `tests/cases/publishing`. Each failed at 1cc9473.
