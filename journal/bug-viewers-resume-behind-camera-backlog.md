# After a stall at the camera, viewers resumed over 20 s behind

A model that tested forwarding at 82b5ee6 found it. The camera's daemon was paused for 25 s, and a session then played the backlog.

**Cause.** Each segment counted as published when the daemon got it.

**Fix.** A segment that is over 4 s behind its feed's schedule keeps the time at which it was due. If the next one follows at the usual pace, the
camera has lost that time, and the schedule moves.

**Cost.** Viewers can skip the first segment of a camera that has lost time.

**Rejected.** A timestamp from `publish` does not help, because it takes
each segment from its encoder only after the previous call has returned.

**Remains.** The backlog with which a new version begins has no schedule yet.

**Test.** `tests/cases/forwarding/viewer_resumes_far_behind_after_camera_stall.py` and `tests/forwarder/camera_backlog_test.cpp`.
