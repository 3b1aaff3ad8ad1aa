# Poles on a fallback store made a short archive look complete

A model that tested [the fallback store](bug-format-change-strands-trial-pole.md) at 4f23302 found it. Three such poles had a dead camera's last segments in their unopened `store.db`.
`export --all` saved 8 s of 22 s and exited with 0.

**Cause.** They answered inventory queries from the empty fallback store, so the exporting pole saw no silent pole.

**Fix.** A pole on a fallback store answers no inventory query, not even its own. Every user of inventories then counts it as silent.

It still routed, which [hid a third custodian's new disk](bug-fallback-poles-hide-new-disk.md).

**Cost.** While a pole has that store, each inventory waits for its timeout, and a feed with no certain end exits with 3.

**Test.** `tests/cases/fleet/fallback_poles_shorten_archive.py`, which fails at 4f23302.
