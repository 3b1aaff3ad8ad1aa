# A custodian with only the lower layers limited playback to those

Seen by a model that tested custody at 82b5ee6.

**Cause.** Playback searched for the base layer, and took the nearest holder's layer count as the stream's ceiling.

**Fix.** `FullerHolderTable` searches in the background for a holder of more layers, and later segments use it. Searching for all layers first was rejected:
where the top layers were never handed over, each start would wait for a search of the whole site to fail.

**Second cause.** The case still got 1, 3, 3 and then 4 layers. The gateway prefetches two segments at once, before the background search ends, and never asked for them again. The first holder's count also stayed the
stream's ceiling for 4 s. Keeping it out of the ceiling had changed nothing alone.

**Second fix.** Finding a fuller holder discards the ceiling, and earlier requests no longer set it. The gateway repeats a finished, incomplete fetch that began before then. A player that asks before the search ends still gets the lower layers.

**Cost.** If no pole has more, a pole with viewers of the stream floods one further search every 30 s. Each fuller holder that is found costs one more request for each prefetched segment. No times were measured.

**Tests.** `PartialCustodianTest`; `custody/partial_custodian_limits_playback`, which failed before the second fix.
