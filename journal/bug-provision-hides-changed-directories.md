# A failed `provision` hid the directories that it had rewritten

A model that tested the operator's tools at 82b5ee6 found it. A run that stopped at one pole had given 15 others a new token, and no run listed them.

**Cause.** A change was a difference from the files on disk, which the failed run had already replaced.

**Fix.** `ChangeLog` saves each directory's digest before the first write, and forgets it when a run completes. Validating all poles first would not have covered Ctrl-C or a full disk. A successful run also syncs its output.

**Test.** `tests/cases/fleet/failed_provision_hides_changed_directories.py`.
