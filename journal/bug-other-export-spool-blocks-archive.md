# Another export's spool gave an archive status 3 with no usable reason

A model that tested the operator's tools at 1cc9473 found it. `export NAME -o archive/goal.mkv` was interrupted and the version expired. Every `export --all -o archive` then exited with 3 and "cannot fetch segment 3 or any later one".

**Cause.** The archive took any `*.mkv.partial` for its own, but wrote the file from the spool of its own file name, which was empty.

**Fix.** Such a spool is listed as skipped, with its path and the advice to move it away, as one of an unknown version is. It may hold the only copy of its segments, so the archive neither removes nor ignores it.

**Cost.** None was measured.

**Test.** `tests/cases/custody/other_export_spool_blocks_archive.py`, which fails at 1cc9473.
