# Part of a concatenated file was dropped with no notice

A model that tested the clients at f03c3d0 found it: a part of 1 s with its own PIDs in MPEG-TS, and the second of two FLV, MP4, WMV or MXF files.

**Cause.** Another PID took over only after 75 packets, and the takeover discarded the packets of all other PIDs. The other demuxers end at a second header with no error.

**Fix.** A takeover outputs every waiting PID that is not interleaved with another, in the order of the input. A file is refused if another file's header follows its last packet.

**Wrong guess.** The MXF demuxer does not stop at the second header. It reads on with constant timestamps, so the search covers a whole MXF file.

**Limit.** A pipe cannot be searched.

**Cost.** One more read of what follows the last packet, or of a whole MXF file, in each of the two passes. Not measured.

**Tests.** `concatenated_input_loses_video_silently.py` and `appended_recording_is_dropped.py` in `tests/cases/publishing`. Both failed before the fix.
