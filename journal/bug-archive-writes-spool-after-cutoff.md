# An archive wrote spooled video from after a revocation's cutoff

A model that tested the store and archives at 2fc4dc8 found it. An export was killed, `revoke --keep-before` shortened the feed, and the next export wrote the thief's segments with status 0.

**Cause.** A spool was written whole whenever no node had a segment of its range. The spool of an expired version had the same fault, in `export --all` and in a joined feed.

**Fix.** The first ends at the stream's `segment_count`. An expired version has no stream, so the history reports `cutoff_segment`.

**Cost.** One more field in the history's JSON. No time was measured.

**Tests.** `custody/archive_writes_spool_after_cutoff` and `custody/archive_writes_expired_spool_after_cutoff`, which fail at 4f23302. The joined feed's limit has no test.
