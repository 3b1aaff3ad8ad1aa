# `revoke --keep-before` voided clips that cut-off poles held

A model that tested the directory and lifecycle at 82b5ee6 found it. A clip that three poles had acknowledged 5 s before the cutoff became `untrusted`
when the partition healed.

**Cause.** The revocation lists the records that the local node holds, and has no cutoff.

**Fix.** If three poles are silent, the command also signs the cutoff, relative to that record's own arrival, and every node keeps older records.
Refusing was rejected, since a stolen key must be revocable at once. The cutoff trusts the ages that poles report, so it is not signed when the list
is complete, and a repetition replaces it. For a node with no pole in range, see `bug-offline-revocation-voids-video.md`.

**Test.** `ArrivalTimeTest.CutoffKeepsUnlistedRecordsThatArrivedBeforeIt`, `tests/cases/directory/revoke_during_partition_voids_earlier_video.py`,
which no longer accepts a warning.
