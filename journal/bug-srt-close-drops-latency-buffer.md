# An SRT sender that closed normally lost its last seconds

A model that tested the clients at f03c3d0 found it. With 2 s of latency, 47 of 240 frames were missing, with status 0 and no notice.

**Cause.** libsrt reports a closed connection at once, although it holds each packet until its latency has passed. libavformat takes the report for an I/O error.

**Fix.** The program interposes `srt_epoll_wait()` to hide the report while the socket holds packets, and `srt_recvmsg()` to wait until the next is due. The listener accepts the next sender meanwhile.

**Rejected, by reading.** `tsbpd=0` delivers packets at once, but libsrt then never gives up a lost packet.

**Limit.** Packets behind one that was lost just before the close cannot be read, since nobody can send that one again.

**Cost.** None measured. The slate starts later by the latency.

**Test.** `tests/cases/publishing/srt_close_drops_latency_buffer.py`, which fails at f03c3d0.
