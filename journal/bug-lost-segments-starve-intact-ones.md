# Requests for missing segments starved the same stream's intact ones

Found by a model that tested [the limit on searches](bug-missing-segments-starve-searches.md), which caused it.

**Symptom.** With 12 requests open for segments whose custodians were off, every fetch of a later, intact segment timed out. With requests open for
a dead camera's next segments, fetches of acknowledged ones returned only the base layer.

**Cause.** A stream's one search a second went in turn to its lowest and its oldest lookup. The intact segment was never the lowest, and its request
expired before it was the oldest.

**Fix.** The second turn goes to the lookup that is farthest from the stream's last 64 misses, since segments are held and lost in runs. Lookups
that have all missed take turns. A negative cache was rejected again: a search can miss through packet loss.

**Tests.** `MissLimiterTest.LookupOutsideAMissingRun*` and `.RepeatedLookupsTakeTurns`; `tests/cases/forwarding/lost_part_starves_intact_part.py` and
`greedy_client_starves_download.py`. The test of the old order now expects the new one.

**Later.** Scattered requests far beyond the stream's end were always the farthest, so beside a lost run they starved it again. Distances now count only up to 128, and the lowest of equals goes first (`ScatteredMissesTest`).

**Limit.** During such a flood a search still waits up to 2 s, and longer if new misses keep appearing below it and far from all earlier ones.
