# After an outage of all poles, `revoke` voided clips from before the cutoff

A model that tested the directory and lifecycle at 82b5ee6 found it. A node that started after the outage dated a clip 19 s too late, and `--erase`
destroyed it.

**Cause.** Only a node that had held the record knew its wall-clock arrival time. Others derived that from the age, which omits outages.

**Fix.** Poles report a calendar age beside the age when the two differ by over 2 s. It is relative, so a clock with a constant error does no harm; an
absolute time from one pole without a clock would have dated every record to 1970. It costs 10 bytes for each such record in a transfer.

**Test.** `ArrivalTimeTest.NodeThatLearnsARecordAfterAnOutageKnowsItsArrivalTime`,
`tests/cases/directory/revoke_voids_earlier_clip_after_pole_outage.py`.
