# The first scrape after an idle period had a false `dead_camera`

A model that tested the operator's tools at 82b5ee6 found it.

**Cause.** It used the feeds of the previous collection, however old.

**Fix.** Each response reads the running feeds from the local directory.

**Test.** `tests/cases/fleet/first_scrape_reports_false_dead_camera.py`.
