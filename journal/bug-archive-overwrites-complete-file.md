# An archive replaced a complete file with a shorter one

Found by a model that tested publishing and export at 82b5ee6.

**Symptom.** An export was killed between naming a video and describing it. The repeat, with custodians off, replaced 16 s by 4 s.

**Cause.** A video without a description was replaced as if by `--force`, and its spool had already been emptied.

**Fix.** The spool outlives the description's sync, and records what the file holds before the file gets its name. A file with neither, as 82b5ee6
could leave, gives way only to one that has no gap and is no smaller. Two runs on one directory would act on stale listings, so the directory is
locked.

**Tests.** `tests/cases/publishing/archive_overwrites_complete_file.py`; `tests/e2e/test_export_repeats.py`; `tests/e2e/test_stored_archives.py`
resumes what 82b5ee6 wrote.

**Cost.** A second `export --all` into a directory that is in use exits 1.
