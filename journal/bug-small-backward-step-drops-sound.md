# A backward timestamp step of under 0.5 s dropped the overlapping sound

It was a documented limit of f03c3d0.

**Cause.** Only the pictures' steps delayed the run. Sound that overlapped what had been output was dropped.

**Fix.** A step of the sound delays both tracks too. They stay synchronised, because they share one offset.
In a clip, that holds for every step that the resampler would cut, which is one of over 0.04 s. In a live feed it holds from 0.1 s, and a smaller cut gets a notice.

**Cost.** A splice in both tracks gives a pause of up to twice the step. A feed's latency grows by as much.
A clip with a step of 0.04 to 0.1 s encodes to other bytes than before.

**Limit.** A live feed drops an overlap of under 0.1 s, and any input drops the pictures in one, with a notice. Timestamps alone cannot tell such a step from the correction
of a drifting clock, or from jitter. A delay for each would add freezes and latency without limit.

**Tests.** `TimelineTest.KeepsTheAudioAfterASmallBackwardStep`, `TimelineTest.ReportsTheOverlapThatALiveFeedDrops`, `ClipTimelineTest` and
`tests/cases/publishing/tiny_backward_step_drops_sound.py`, which failed at 1cc9473.
