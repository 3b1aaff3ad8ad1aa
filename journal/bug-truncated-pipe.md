# A truncated pipe was published as far as it went

It was a documented limit of 82b5ee6.

**Cause.** Only files were checked.

**Fix.** The end of a pipe gets the same checks: the Matroska size, the MP4 index, whole MPEG-TS packets and a whole last frame. The declared duration
binds too if the header is a finished file's: AVI with a frame count, or FLV without the `filesize` of 0 that a streaming writer leaves.

**Rejected.** Refusing every pipe that is short of its declared duration. With a 4 s input and `-t 100`, ffmpeg 5.1 streams headers that declare 100 s (FLV,
Matroska), 3,600 s (RealMedia) and five years (IVF). A complete stream of that kind has the same bytes as a longer one that was cut between frames, so it gets a warning.

**Regression.** The first check took a `filesize` beyond the 4,096 bytes that it read for a final one (`tests/cases/publishing/valid_input_is_refused.py`).

**Cannot be fixed.** MPEG-PS and raw H.264 declare no length, so a file that ends between two frames equals a shorter recording. A concealed last frame gets a notice.
`tests/cases/publishing/input_truncated_between_frames.py` shows it.

**Tests.** `test_a_truncated_pipe_is_refused`, `test_a_piped_avi_file_must_reach_its_declared_duration`, `test_a_streamed_header_may_overstate_the_duration`
and `tests/cases/publishing/short_pipe_is_published.py`.
