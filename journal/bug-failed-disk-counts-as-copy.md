# The copies on a failed disk counted for as long as its daemon ran

A model that tested custody at 82b5ee6 found it. With EIO on every read and write, the pole answered over 100 audits and no copy was replaced.

**Cause.** After a failed ledger write a receipt omitted all its items, those that reported a loss included, and still proved the pole alive. The scrub would also have needed a day to find every loss on a full pole.

**Fix.** Such a receipt now reports each item, up to the layer count that is known to be durable. A pole whose scrub has read nothing for 30 s stops answering, and is replaced like a dead one. After 15 s the scrub samples at random, or a damaged region of 45 segments would have the whole store copied.

**Test.** `RepairTest.PoleWhoseLedgerCannotBeWrittenStillReportsItsLosses`, `PoleThatCanReadNothingIsReplacedLongBeforeItsScrubEnds` and `DamagedRegionIsRepairedInPlace`; the case `failed_disk_still_counts_as_copy`.
