# Sixteen segments that could not progress blocked the rest of their stream

Models that tested custody, publishing and fleet operations at 82b5ee6 found it in four forms. A camera that had lost 16 live segments handed over none of its stored ones. A feed that a revocation had cut by 16 segments was never repaired. With one other pole available, only 16 segments were copied. A later `publish --live` of the name waited for the lost segments.

**Cause.** Each round offered a stream's 16 newest unsettled segments, and a segment left that window only with three copies.

**Fix.** `OfferQueue` defers a segment behind the others of its stream when its poles have all that can be supplied, or after 20 s without progress. An offer asks only for layers that the offerer or a known holder has; for a segment with none, it asks once what the pole holds. Such questions do not count as a stall. After three negative answers the segment is in `lost_count`.

A second window with a rotating cursor was rejected without a trial: it would queue old base layers in front of fresh ones on a full channel. The first version let the questions back off like unproductive offers, and had classified only 136 of 300 lost segments after two minutes.

**Test.** `SafeToLeaveTest.LostSegmentsDelayNoStoredOne`, `RepairTest.TwoPolesGetTheWholeOfALongClip` and `LastCustodianCopiesEverythingToTheOnlyOtherPole`; the cases `lost_segments_block_stored_backlog`, `lost_segments_block_hand_over`, `last_custodian_copies_only_16_segments` and `revoked_feed_tail_blocks_repair`.

**Cost.** For all the changes to hand-over together, against 82b5ee6: on 60 random sites (`fault_sweep.py --client mixed --first-seed 930001`) the mean `custody_ack_ratio` went from 0.918 to 0.925 for base layers and from 0.732 to 0.742 for all. On eight scenarios at seed 7 it went from 0.978 to 0.977 and from 0.532 to 0.525. Each is one run. Acknowledgement on a saturated backbone is therefore no faster than before.
