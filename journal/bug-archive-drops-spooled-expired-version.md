# A repeated `export --all` ignored the fetched segments of an expired version

A model that tested the operator's tools at 1cce79a found it. The run exited 0, and the segments stayed in `FILE.partial`.

**Cause.** The plan listed only versions that could be served.

**Fix.** Each unfinished file whose version has expired is written from its spool. One with no description is listed as skipped, with status 3.

**Test.** `tests/cases/directory/archive_drops_spooled_expired_version.py`.
