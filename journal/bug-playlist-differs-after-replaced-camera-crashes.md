# Poles numbered a playlist differently after a replaced camera had lost power

A model that tested the clients at 1cc9473 found it. The numbers differed by the time for which both cameras had run.

**Cause.** A version that overlaps its successor counts only the segments before that. A rebuilt timeline dropped this rule once the camera's node had signed the feed's end, however late.

**Fix.** Such an end counts as a final revision does: only its age decides whether the versions may overlap.

**Cost.** None.

**Tests.** `tests/cases/gateway/playlist_differs_after_replaced_camera_crashes.py`; `PlaylistAgreementTest.AReplacedCamerasLateEndChangesNoNumber`. Both failed without the fix.
