# A repeated `export` deleted the fetched segments of a version that had expired

A model that tested the fixes to `export` found it; 82b5ee6 has it too. An export of two versions was interrupted, and the first version expired. The
repeat saved 6 of 12 s, exited with 0 and emptied `FILE.partial`.

**Cause.** Only served versions were selected, and expired segments were loaded only within a selected version.

**Fix.** `FILE.partial` also keeps the description of each feed version that has a retention period, at the cost of one synced file. A repeat adds the
versions that have expired, but not those that are withdrawn or untrusted. A phone has no history, so it goes by the publisher's estimate of the
expiry. A `FILE.partial` from 82b5ee6 has no descriptions, and a model that read the fix saw that it still lost the version. A pole's history now
identifies it, and a served version supplies the media parameters. Segments that nothing identifies stay in the directory (`tests/e2e/test_export_versions.py`).

**Test.** `tests/cases/directory/repeated_export_discards_expired_version.py`.
