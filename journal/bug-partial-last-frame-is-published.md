# Matroska, Ogg and DV files that end inside a frame were published

A model that tested the clients at 1cce79a found it. `publish` exited 0 with no notice.

**Cause.** These demuxers drop or pad the partial frame, and do not flag a packet as corrupt.

**Fix.** A DV file must have whole frames, apart from a trailing tag, and an Ogg file must end with a whole page. For Matroska of unknown size, the demuxer's log message is the only sign.

**Limit.** A piped Ogg stream is not checked, because its end cannot be read again.

**Tests.** `tests/cases/gateway/file_truncated_inside_frame_is_published.py`, and `test_a_whole_file_with_no_declared_length_is_published` for intact files.
