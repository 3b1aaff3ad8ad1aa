# `export` refused to resume after a withdrawal

A model that listed the open bugs wrote the script. After status 3 and the withdrawal of one version, the repeat exited with 2.

**Cause.** The guard against replacing a file with less did not know why a version was no longer selected.

**Fix.** Versions that are withdrawn, erased or after a revocation's cutoff may leave the file, with a notice. An `untrusted` one may not. The spool describes every feed version, so that a phone can ask for each.

**Tests.** `tests/cases/directory/export_cannot_resume_after_withdrawal.py`, `tests/e2e/test_export_versions.py`.
