# A segment whose ledger entry was lost could be evicted

A model that listed the promises at 82b5ee6 found the contradiction with "never evicted".

**Cause.** Such a segment was only moved to the end of the eviction order.

**Fix.** A pole that starts takes each stored segment that requires custody into its ledger again. Its own publications keep the old protection, since it may only have released them.

**Cost.** The pole no longer knows the other holders, and may make two further copies before their audits name them.

**Test.** `RepairTest.SegmentWhoseLedgerEntryIsLostIsNotEvicted`.
