# A survey of only the new or moved poles cut them off the backbone

A model that tested the operator's tools at 1cce79a found it. Two moved poles got 3 dBm at a site of 14 dBm, and a new one the access channel of the pole beside it.

**Cause.** The Wi-Fi plan saw only the survey's poles.

**Fix.** It covers every pole of the output directory, except one at the very position of a surveyed pole. An omitted pole is rewritten and listed only if its radio settings change, and never from `--template`.

**Cost.** Leaving a pole out of the survey no longer removes it from the plan; its directory must be deleted.

**Test.** `tests/e2e/test_provision_repeats.py`, `tests/cases/fleet/partial_survey_lowers_backbone_power.py`.
