# An export could not be repeated once its skipped version was served

Found by a model that tested the operator's tools at 82b5ee6.

**Symptom.** After status 3 and `revoke --keep-before`, the repeat asked for `--force`.

**Cause.** The spool was emptied whenever the file had no gap, even if a whole version was missing.

**Fix.** It stays until the status is 0.

**Tests.** `tests/cases/directory/export_cannot_repeat_after_untrusted_version.py`.
