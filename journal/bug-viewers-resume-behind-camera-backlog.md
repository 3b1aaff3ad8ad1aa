# After a stall at the camera, viewers resumed over 20 s behind

A model that tested forwarding at 82b5ee6 found it. The camera's daemon was paused for 25 s, and a session then played the backlog.

**Cause.** Each segment counted as published when the daemon got it.

**Fix.** A segment that is over 4 s behind its feed's schedule keeps the time at which it was due. If the next one follows at the usual pace, the
camera has lost that time, and the schedule moves.

**Cost.** Viewers can skip the first segment of a camera that has lost time.

**Rejected.** A timestamp from `publish` does not help, because it takes
each segment from its encoder only after the previous call has returned.

**A new version.** The backlog with which a version begins has no schedule. After a daemon had been off for 25 s, a session played seven segments of it, 10 to 22 s late.
Its later segments show when the earlier ones were due, so a node now reports the age that its live edge implies, if that is over 4 s more. That alone failed 1 run of 4, in which the session joined before the rest
had been appended, so a session also joins again when the schedule moves back by over 4 s.

**The first segments.** Up to three were still old, since nothing but `publish` knew of the rest. It now passes the number of segments that it holds with each one. The camera's node dates the segment by it, and answers no query for the live edge
until the last one, or for 2 s after its client has stopped. The date alone would not do: viewers start at the edge however old it is, because the camera may have died. A viewer's start now waits for the backlog to be appended; that was not measured.

**Test.** `tests/cases/forwarding/viewer_resumes_far_behind_after_camera_stall.py`, `viewer_resumes_late_in_new_version.py` and `tests/forwarder/camera_backlog_test.cpp`.
The second script now checks the first segments too, but seldom hits that moment. `SessionTest.SkipsABacklogThatIsStillBeingAppended` always does, and starts at segment 0 without the count.
