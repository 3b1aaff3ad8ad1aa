# Poles numbered a playlist differently after a replaced camera had lost power

A model that tested the clients at 1cc9473 found it. The numbers differed by the time for which both cameras had run.

**Cause.** A version that overlaps its successor counts only the segments before that. A rebuilt timeline dropped this rule once the camera's node had signed the feed's end, however late.

**Fix.** Such an end counts as a final revision does: only its age decides whether the versions may overlap.

**Cost.** None.

**Tests.** `tests/cases/gateway/playlist_differs_after_replaced_camera_crashes.py`; `PlaylistAgreementTest.AReplacedCamerasLateEndChangesNoNumber`. Both failed without the fix.

**A shift by one remains.** The case failed once in a full run under load, with an offset of 3 at p1 and 4 at p2. The offset is the difference of two records' ages, rounded down to segments, and each pole has its own estimate of an age.
The case starts camera b about 6 s after camera a, which is at such a boundary. That cause is read from the source: 30 further runs all had 4 at both poles. A shared number would need a field in the record.

The case always allowed a difference of one, but it added two things: the shift, and the segment by which p2's new live edge led p1's in all of those runs. It now bounds each by one, and so does `playlist_differs_after_late_join.py`.
The old sum did catch a shift in one direction, so `playlist_shifts_by_one_at_takeover.py` keeps the same start, allows none, and is listed as an intermittent bug. It showed the shift in 1 of 19 runs.
