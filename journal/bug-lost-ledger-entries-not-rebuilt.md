# Lost ledger entries of a pole's own video and of cuts were not rebuilt

They were the documented rest of [an earlier fix](bug-lost-ledger-entry-allows-eviction.md).

**Cause.** Recovery looked only at segments with no entry at all, under their own stream, and only if the directory had that stream at the start. A cut's lost entry was hidden by its expired source's.

**Fix.** A ledger stores its size. If entries are missing, `LedgerRecovery` takes every stored segment for each stream that requires it, and waits for records that were lost too.
Segments with no entry are taken at every start, a pole's own included.

**Cost.** After damage a pole may take a cut, or a source, that it did not have. It already stores the bytes.

**Tests.** `LedgerRecoveryTest.PoleRebuilds*`.
