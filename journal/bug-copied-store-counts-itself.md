# A pole with another custodian's disk counted its own copy twice

Two models, which tested custody and fleet operations at 82b5ee6, found it. Two copies stayed two beside empty poles.

**Cause.** The copied ledger listed the pole among the other custodians, and it answered its own probes.

**Fix.** A custodian drops its own identifier from its ledger at the start. A publisher's ledger keeps it, because a publishing pole is one of its own custodians.

**Test.** `RepairTest.PoleWithTheDiskOfAnotherCustodianCountsOneCopy`; the cases `copied_store_counts_itself` and `reused_disk_counts_own_copy_twice`.
