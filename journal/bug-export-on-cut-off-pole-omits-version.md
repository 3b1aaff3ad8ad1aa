# `export NAME` on a cut-off pole omitted a version

Found by a model that checked recorded client histories at 82b5ee6.

**Symptom.** It exited 0 with 4 of 8 s. A second camera had published the name beyond a partition.

**Cause.** Only `export --all` checked that its list could be complete.

**Fix.** `export NAME` and `get` make the same check before they join a feed's versions, and keep their spool if it fails.

**Tests.** `tests/cases/history/export_on_cut_off_pole_omits_version.py`.

**Cost.** One more inventory for each saved feed, which takes 3 s if a pole has a route but does not answer. A node that reaches no pole gets status 3
for a feed, a phone after 10 s.
