# A cutoff that reached the poles late kept what a thief had signed meanwhile

A model that tested the fix in `bug-partition-voids-earlier-video.md` found it; that fix caused it. The operator's laptop lost its link during
`revoke --keep-before`, and returned 30 s later. A withdrawal from 10 s after the cutoff stayed in force.

**Cause.** The cutoff is stated relative to the age of its record, and poles gave age 0 to every record from a publisher.

**Fix.** A node takes the age that a publisher reports for a cutoff that is new to it. A false report can only move the cutoff earlier, which erases
nothing, and a repeated `revoke` undoes it. Confirming the delivery before signing the revocation was rejected: it delays the revocation, and leaves an
error of seconds.

**Test.** `ArrivalTimeTest.CutoffThatAPublisherDeliversLateCountsFromItsSigning`, `tests/cases/directory/delayed_cutoff_keeps_thief_withdrawal.py`.
