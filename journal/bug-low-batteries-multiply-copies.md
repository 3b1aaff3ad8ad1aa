# Low batteries put a copy on every pole

A model that tested custody at 82b5ee6 saw 12 to 14 copies on 16 poles after one night, and another showed that the next clip then found no room.

**Cause.** A low pole's copy counted as none, so each holder that ran low caused another. The custodian in charge changed with the batteries, and a new one was told of at most two others.

**Fix.** Low copies count towards a limit of six. The lowest identifier stays in charge whatever its battery, and an offer names up to five holders. A low offerer is the last that a pole fetches from.

Poles that go off for over 60 s are still replaced, and keep their copies when they return, so the copies of a site that goes dark every night still grow. That needs a release of surplus copies, which was not attempted: a pole that has acknowledged to a publisher must keep its copy, and the ledger does not record which have.

**Test.** `RepairTest.NightsOfLowBatteriesAtMostDoubleTheCopies`; the case `low_batteries_fill_all_stores`.
