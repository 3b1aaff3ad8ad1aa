# Damaged input was published in part, with no notice

A model that tested the clients at 82b5ee6 found it. A zeroed range or a missing HLS segment gave frozen video.

**Cause.** Demuxers resynchronise, the timeline padded the gap, and decoder errors before the first frame were ignored.

**Fix.** A gap of over 0.5 s in the pictures, a concealed frame and an undecodable start each get a notice. They are not refused, because a screen
recording has the same gaps, and a capture can begin between key frames.

**Tests.** `tests/cases/publishing/damaged_input_is_published_without_notice.py`.
