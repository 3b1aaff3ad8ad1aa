# A survey of only the new poles put them on top of the others

A model that tested the operator's tools at 82b5ee6 found it.

**Cause.** The map's origin was recovered only from poles in both the survey and the directory.

**Fix.** The output directory keeps the origin in `.origin`. With no common pole and no saved origin nearby, the survey is refused.

**Test.** `tests/cases/fleet/partial_survey_moves_poles.py`, `tests/e2e/test_provision_repeats.py`.
