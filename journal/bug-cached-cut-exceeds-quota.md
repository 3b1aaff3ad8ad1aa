# The fetch limit refused a cut's cached segments

A model that tested the clients at f03c3d0 found it. A cached segment of a cut waited behind its client's uncached requests, and got 503 after 5 s.

**Cause.** The gateway looked in the cache for the cut's own id and number, and the cache has the source's. Two other checks did the same, so a cut started with fewer layers and held its first segment longer.

**Fix.** All three use `get_cache_key`.

**Cost.** None measured.

**Test.** `tests/cases/gateway/cached_cut_gets_quota_exceeded.py`.
