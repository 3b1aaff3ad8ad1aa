# A forward clock step of an RTSP camera with B-frames froze the feed

A model that tested publishing at 82b5ee6 found it. A step of 60 s repeated one picture for that long, and dropped the video that followed.

**Cause.** Steps were detected in the DTS, which libavformat derives for RTP, and which steps some packets after the PTS.

**Fix.** A PTS that is further from its DTS than a pause can be is erased, so the decoder uses the corrected DTS. After a smaller outlier the timeline
delays both tracks instead of dropping pictures.

**Tests.** `tests/cases/publishing/rtsp_clock_step_freezes_feed.py`; `TimestampCorrectorTest.ErasesAPtsThatStepsWithoutItsDts`,
`TimelineTest.KeepsThePicturesAfterAnOutlyingTimestamp`.
