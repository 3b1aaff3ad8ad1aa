# A pole with a full disk raised no alert

A model that tested the operator's tools at 82b5ee6 found it. It refused all video while its store showed as 0% full.

**Cause.** The reported limit was `custody_mb` alone.

**Fix.** The report has the smaller of that and what the disk can hold, counting evictable video as room. Its format is unchanged, so older maps raise the alert too.

**Test.** `tests/cases/fleet/full_disk_raises_no_alert.py`.
