# The last two pictures of an MPEG-TS PID were lost

It was a documented limit of 82b5ee6. `publish` exited 0 without them.

**Cause.** A video PES packet has no length, so libavformat holds it until the PID's next one starts, and its parser holds the picture before. It releases both
only at the end of the input, and cannot flush one stream.

**Fix.** `TransportHistory` keeps the input's bytes from the last picture read. When another PID takes over, a second demuxer reads them to their end.

**Rejected, by reading.** `merge_pmt_versions` leaves the PES packet behind. A false end of input would also cut the packets of every other PID. Taking the pictures from the
verification pass would help only files.

**Cost.** One more copy of each MPEG-TS byte, and at most 64 MiB while no picture is read. Not timed.

**Tests.** `tests/cases/publishing/pid_change_loses_pictures.py` and `pid_change_loses_piped_pictures.py`.
