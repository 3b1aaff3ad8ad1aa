# An unlisted cut of a feed's erased end never played again, and unlisted cuts got no repair

**Found by** a model that tested the fix in `bug-erasure-destroys-unlisted-cut.md`; that fix caused it. The missing repair was found by reading.

**Symptom.** After `revoke --keep-before --erase`, a later cutoff left another key's cut `untrusted` for good, although poles had kept its bytes.

**Cause.** A cut was compared with its source's served length, which includes the erasure limit. Every path that serves a segment checked that length too.
Repair needed the source's record, and refused any segment whose source was erased.

**Fix.** A cut is compared with the kept limit, and with a measured end only if that precedes the erasure. The source keeps its length and gains `cut_end_segment`, up to which
the segments of active cuts are served. Raising the length instead would have put a gap into the feed and its archive. Repair now takes a segment that any cut in custody refers to.

**Not a bug.** A cut was thought to be lost once a full directory had forgotten its source. A node that has the cut never forgets the source, and the others accept the record from it
again (`LifecycleRulesTest.CutReturnsWithASourceThatAFullDirectoryHadForgotten`). A `withdrawn` cut is not repaired, like all video that the site key withdraws.

**Tests.** `LifecycleRulesTest.LaterCutoffServesOnlyTheCutInAnErasedTail`, `LifecycleRepairTest.UnlistedCut*`, `tests/cases/directory/revoke_erase_destroys_unlisted_cut_of_feed_tail.py`.
