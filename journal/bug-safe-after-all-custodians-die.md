# A publication stayed "safe to leave" after all its custodians were destroyed

It was a documented limit, for which a model wrote a case at 82b5ee6.

**Cause.** A publisher never concluded anything from a pole's silence, because it may be the one that has left.

**Fix.** While it has a route to any pole, a segment whose custodians have all been silent for 60 s is unacknowledged and is offered again. It is not pinned again: the poles may only be partitioned off, and a camera needs the room.

**Cost.** A publisher in a partition with three other poles gives them up to 1 GiB of further copies.

The status still does not follow evicted segments, and an audit of a full pole still takes 5 minutes.

**Test.** `SafeToLeaveTest.LossOfEveryCustodianEndsSafetyUntilOtherPolesHaveTheClip` and `CrewThatHasLeftStaysSafeAfterEvictionAndARestart`; the case `known_k3_lost_copies_count_as_safe`.
