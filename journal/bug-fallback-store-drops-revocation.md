# A revocation and the fleet order were lost with the fallback stores

A model that tested the operator's tools at 1cc9473 found it. All three poles of a site ran on [a fallback store](bug-format-change-strands-trial-pole.md). The operator revoked a key there and sent a corrected release.
That release got the number 1 again, `switch` stopped when `store.db` returned the first order, and the revoked key's clip was served.

**Cause.** The fallback store started empty and was removed unread, on the assumption that a neighbour has all of its contents.

**Fix.** Before a restart for an attempt, the confirmed release saves a small seed store: the order, its configurations, the site time, and the records that end keys or video. A fallback store starts from it.
The seed counts as offered records, so the pole still treats its directory as empty. A program that opens `store.db` first merges the fallback store into it, with the code that takes a neighbour's
records and ages, and removes it only after the sync. That precedes the node's start, so the revoked clip is never served.

**Rejected.** Seeding the whole directory and the packages: that could fill a disk just before the launcher has to write its boot state.

**Remains.** If the merge fails, as on a full disk, the pole runs without those records until a neighbour has them or its next start merges them. A pole that could not save the seed starts with an empty fallback store.

**Cost.** Each fleet restart of a confirmed release scans the stored records once and creates a second SQLite store. A merge opens `store.db` twice. Neither was measured on a large store.

**Tests.** `tests/cases/fleet/fallback_store_drops_revocation.py`, which fails at 1cc9473, and `FallbackMergeTest`, which calls the new functions and so cannot run without the fix.
