# Jitter in audio timestamps stretched the video without limit

A model that tested the publishing fixes found it. With every second audio timestamp 120 ms early, 20 s of input lasted 29.6 s.

**Cause.** A regression from [keeping the sound after a backward step](bug-small-backward-step-drops-sound.md). Each step back delayed both tracks, and the step forward that followed stayed as a pause.

**Fix.** The timeline sums the gaps in the source's audio timestamps. A step delays the tracks only if it exceeds the gaps not yet undone by over 0.1 s, so the delay depends on the jitter's amplitude and not on the input's length.
Paying the delay back at the next gap was rejected, because it would drop pictures.

**Cost.** A step that undoes a gap drops the overlapping sound, with a notice. So does a real splice of under 0.5 s after a gap at least as long in the same run.

**Tests.** `tests/cases/publishing/audio_jitter_stretches_video.py`, which failed before the fix; `TimelineTest.AudioJitterDoesNotAccumulateDelay`, which was not run without it.
