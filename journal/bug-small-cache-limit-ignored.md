# `cache_mb` below 6 was ignored

Found by a model that tested forwarding at 82b5ee6.

**Symptom.** With `cache_mb = 1`, an idle phone held 6.28 MB after one download.

**Cause.** Segments in transit live in the cache, so the store raised every budget to 6 MiB.

**Fix.** The store counts unpinned bytes apart, and evicts them down to the configured size, also when a request ends. Only segments with a pending request may raise the
total to 6 MiB. They do not count against the configured size, since a node learns from its last few segments that its session has been admitted.

Rejecting sizes below 6 would have stopped configurations that work. Holding segments in transit to 1 MiB would evict a layer while it is being received.

**Tests.** `EvictionOrderTest.OnlySegmentsInTransitExceedASmallBudget`; `tests/cases/forwarding/cache_exceeds_small_limit.py`.

**Cost.** None that showed: three poles and 34 viewers, all with 1 MiB, played 2,753 kbit/s before and 2,754 after (three seeds).
