# An archive kept a gap for good, although the poles served the segments

A model that tested the operator's tools at 1cc9473 found it.

**Symptom.** An archive had a gap. It was repeated on a publisher while all poles were off past the retention period, and again after their return. It then exited with 0 and 5 of 12 segments.

**Cause.** The publisher counts that time and the poles do not. It took the gap for expired, marked the file as complete and removed its spool, although no pole had answered.

**Fix.** On a publisher whose list of versions is incomplete, a file that lacks expired segments stays incomplete and keeps its spool.

**Wrong guess.** Testing `expired_gaps` was not enough: a report lists none before its first segment.

**Cost.** Each run rewrites such a file until the list is complete.

**Test.** `custody/archive_finalizes_gap_during_outage`, a shorter form of the tester's script, fails at 1cc9473.
