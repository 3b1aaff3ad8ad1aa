# A resent segment had other packets after the daemon's MTU changed

A model found it by reading `publish` at 1cce79a. One name would have had two signed contents.

**Cause.** A restarted daemon took the packet size from its present links, also for a version that it had begun before.

**Fix.** A publication's status has its `packet_size`, and `publish` passes it to `finish_interrupted_feed`. The client holds it because the daemon may have lost its disk.

**Test.** `InterruptedFeedTest.AResentSegmentHasItsFirstPacketsAfterTheMtuChanges`. It was not shown on real processes.
