# A backward step of under 0.5 s dropped pictures with no notice

A model that tested the clients at 82b5ee6 found it. An overlap of 0.4 s lost 11 frames.

**Cause.** The corrector takes such a step for jitter, and the timeline dropped the early pictures.

**Fix.** The timeline delays both tracks if pictures step back by over 0.1 s, and reports whatever it drops. A lower threshold in the corrector was
rejected: if only one track passed it, the two would stay out of step.

**Cost.** The overlapping sound, under 0.5 s, is still dropped, with a notice.

**Tests.** `tests/cases/publishing/small_backward_step_drops_frames.py`.
