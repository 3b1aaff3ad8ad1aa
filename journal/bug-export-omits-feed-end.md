# An export omitted a feed's end with no notice

A stated limit of 82b5ee6, which a model that checked recorded histories showed on real processes.

**Symptom.** `export --all` exited 0 with 4 of 11 segments. Two silent poles held the rest.

**Cause.** The end counted as certain with up to two silent poles, which covers only segments that three had acknowledged.

**Fix.** An end that the camera has not signed or reported is certain only if no pole is silent.

**Tests.** `tests/cases/history/known_k2_export_omits_feed_end.py`; `test_one_silent_pole_leaves_an_unsigned_end_unknown`. `test_export.py` had
expected status 0 with one or two of three poles off; those poles now run with no segments, and its assertions are unchanged.

**Cost.** One dead pole gives status 3 for every feed without a certain end until its key is revoked. So does a site of fewer than three poles.
