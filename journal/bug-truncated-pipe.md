# A truncated pipe was published as far as it went

It was a documented limit of 82b5ee6.

**Cause.** Only files were checked.

**Fix.** The end of a pipe gets the same checks: the Matroska size, the MP4 index, whole MPEG-TS packets and a whole last frame. A missing part of the
declared duration gives only a warning, because a program that writes to a pipe cannot correct its estimate.

MPEG-PS and raw H.264 declare no length, so a file that ends between two frames equals a shorter recording. A concealed last frame gets a notice. The
last two pictures of an MPEG-TS PID that ends are still lost, now with a notice: libavformat holds them until the end of the input, and cannot flush
one stream.

**Tests.** `test_a_truncated_pipe_is_refused`.
