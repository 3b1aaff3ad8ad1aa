# A damaged FILE.partial made a repeat shorten its file

Found by a model that tested publishing and export at 82b5ee6.

**Symptom.** A file with frames 0-179 was replaced by one with 120-179.

**Cause.** The check before the download asked only whether the spool's files existed. Nothing compared the result with the old file.

**Fix.** The spool records each segment and layer count of the output, and the new file must include them all when it is renamed. The same check
refuses a repeat with fewer `--layers`. The spool is synced before an incomplete file is written. A repeat also used to be refused if the poles with a
feed's end had gone silent; it now takes that end from the spool.

**Tests.** `tests/cases/publishing/damaged_partial_shortens_file.py`; `tests/e2e/test_export_repeats.py`.

**Cost.** See [output-records.md](output-records.md).
