# Phones never followed a spare camera

A model that checked recorded histories at 82b5ee6 found it. They still played the replaced camera 40 s later.

**Cause.** A pole that fetched the record for a custody offer did not flood it, and ignored the flood as not new. A phone whose link failed for 1.3 s
missed all broadcasts, and asked again only after a stall.

**Fix.** A pole floods the records that it learns from a reply. It repeats a feed's new version to its phones seven times in 5.6 s, which outlasts any
outage that causes no stall. Viewers also resolve every 30 s.

**Rejected.** A query from each phone every 4 s would make the airtime grow with the audience. It was not built.

**Test.** `custodian_pole_never_pushes_new_version.py` and `phone_misses_spare_camera_after_short_outage.py` in `tests/cases/history`, and
`tests/gateway/playout/viewer_events_test.cpp`.
