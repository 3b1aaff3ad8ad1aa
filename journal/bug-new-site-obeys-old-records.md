# Poles obeyed the old site key's records

A model that tested the operator's tools at 82b5ee6 found it. After the runbook's change of site key, the old key's announcement stayed in force, and new video under an old name did not play.

**Cause.** Stored records were trusted as verified, and nothing said under which site key.

**Fix.** A data directory is [bound to its site key](site-binding.md), and another site's daemon refuses it. In a store that two sites have already written, the other site's records are skipped and kept.

**Test.** `tests/e2e/test_launcher.py`, `tests/cases/fleet/new_site_keeps_old_site_records.py`.
