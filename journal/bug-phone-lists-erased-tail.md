# A phone listed and waited for the erased end of a feed

**Found by** a model that tested the core at f03c3d0.

**Symptom.** After an erasure and a later cutoff, a phone had the feed's full length, and its session never ended.

**Cause.** A reply repeated only the revocation in force, and the erasure limit was in an earlier generation.

**Fix.** It also repeats the revocation that sets the feed's erasure limit, and the revision that this names. The revocation alone did not help: the phone had only the final revision.

**Cost.** Two more records in such a reply.

**Test.** `tests/cases/directory/phone_lists_erased_feed_tail.py`.

`LifecycleRepairTest.UnlistedCutOfAnErasedTailIsRepairedAndServedToAPhone` relied on the bug: its phone fetched the cut's segments under the feed's name, beyond the feed's end. It now fetches them through the cut, and checks the feed's length.
