# An SRT listener dropped a sender that stalled for 5 s

A model that tested the clients at 82b5ee6 found it. The manual promises 15 s. The sender failed, and the rest of its video was never published.

**Cause.** libsrt's `SRTO_PEERIDLETIMEO` is 5 s. It must be set before the socket listens, and FFmpeg 5.1 has no option for it.

**Fix.** The program interposes `srt_listen()`, and sets the option on libavformat's socket. The first attempt had no effect, because the build hides symbols by default.

**Rejected.** A listener of our own on libsrt would have to repeat the thirty or so URL options that users can already give to libavformat.

**Limit.** When the network fails, not the sender, the sender's own timeout still applies.

**Test.** `tests/cases/publishing/srt_sender_stall_loses_video.py`.
