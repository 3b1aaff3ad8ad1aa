# The first poles never learnt of poles that were added later

A model that tested the operator's tools at f03c3d0 found it. `export --all` exited with 0 without the video of three added poles that had no link to the others yet.

**Cause.** `provision` kept a `pole-ids` that lacked only new poles, so that they would not change the other directories.

**Fix.** It rewrites every list that differs from the site. Tolerating two missing poles is not enough: they and one dead pole can be the three custodians.

**Cost.** Adding a pole updates one file in every directory.

**Test.** `tests/cases/fleet/archive_misses_added_poles.py`.
