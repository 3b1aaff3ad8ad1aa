# The second of two Matroska files was dropped if it had another track

A model that tested the clients at 1cc9473 saw it. The command exited with 0 and a notice of damage.

**Cause.** The demuxer reads on into the second file with the first one's tracks, and skips each cluster from its first unknown block on.

**Fix.** An input is refused if it has packets beyond the size in its header, and the demuxer has reported an error.

**Cost.** Concatenated files with the same tracks are refused too if one is damaged. A streamed first file declares no size, and still gets only the notice.

**Test.** `tests/cases/publishing/appended_matroska_loses_frames.py`, which failed before the fix.
