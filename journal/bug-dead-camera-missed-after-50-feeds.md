# After 50 feed names, a dead camera raised no alert

A model that tested the operator's tools at 82b5ee6 found it.

**Cause.** The collector and the sampler read one page of the catalogue.

**Fix.** Both read the running feeds from the local directory, and the list of stages has no limit.

**Test.** `tests/cases/fleet/dead_camera_missed_after_50_feeds.py`.
