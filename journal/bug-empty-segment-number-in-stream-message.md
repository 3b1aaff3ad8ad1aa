# A pole read an empty segment number when a page returned to a dead camera

The sanitized tests found it, in the fix for repeated segments. It was undefined behaviour, with no visible effect.

**Cause.** The `stream` message took its live position from the next segment's header, before that segment was chosen.

**Fix.** Both messages call `get_live_position()`.

**Test.** `ViewerEventsTest.AViewerThatReturnsToADeadCameraGetsNoSegmentTwice`, in the `sanitize` stage.
