# A custodian that missed a withdrawal and its restoration counted evicted copies

A model that tested the core at 82b5ee6 found it. About half of ten restored clips kept one copy beside three poles with room.

**Cause.** Only a node that had suspended an obligation discarded its receipts, and an eviction started no audit.

**Fix.** A pole changes its epoch when video that it has evicted requires custody again. Changing it at each eviction would keep a full pole under audit permanently.

**Test.** `RepairTest.CustodianThatMissedARestorationReplacesTheEvictedCopies`; the case `cut_off_custodian_counts_evicted_copies`.
