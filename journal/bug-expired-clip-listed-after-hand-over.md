# A clip that expired before its hand-over was listed, without video, for one more period

**Found by** the models that designed retention, as a limit.

**Cause.** Poles count a record's age from its arrival, and rightly ignore a publisher's report of it.

**Fix.** A node whose clip expires with no pole in range signs an end for it. Poles stop serving the clip if that end arrives together with the record. Custody is unaffected, so a thief gains nothing.

**Cost.** One record for each clip that expires while its publisher is out of range.

**Remains.** While three poles are silent, an expired key's feed is listed with an upper bound, marked `is_length_estimated`: no node can know the length.

**Test.** `LifecycleRepairTest.ClipThatExpiresBeforeItsHandOverIsNeverListed`.
