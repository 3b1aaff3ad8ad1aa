# An archive could not resume a feed that was expiring

Found by a model that tested publishing and export at 82b5ee6.

**Symptom.** The repeat started a second file, and reported 38 s as missing that the first file's spool held.

**Cause.** A file was named after the first segment that had not expired, which moves every 2 s. `export NAME` had the same fault in another form: it
refused to replace its own file.

**Fix.** An unfinished file keeps its name. Both commands take expired segments from the spool, and list the gaps among them as `expired_gaps`, which
no repeat could fill. A segment that expires during a run is a gap of that run.

**Tests.** `tests/cases/publishing/archive_resume_ignores_partial_with_retention.py`; `test_a_repeat_keeps_segments_that_have_expired`.
