# A publication whose record, ranges and obligations were all lost was not resumed

It was a documented limit.

**Cause.** The list of publications came only from those three kinds of key. Stored segments alone also belong to forgotten publications.

**Fix.** If the ledger is shorter than its stored size, or too few publications are listed for any to have been forgotten, the publisher resumes each stored stream whose record names it as the origin.

**Cost.** After such damage it also confirms forgotten publications again.

**Tests.** `LedgerRecoveryTest.*HasLostAllItsKeysIsResumed`.
