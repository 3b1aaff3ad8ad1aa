# One client's requests made other players' live playlist jump back

A model that tested the gateway at 82b5ee6 found it. 260 playlist requests for replays made a live playlist's last sequence number fall from 14 to 3.

**Cause.** Any request with `from` created a timeline, also for a clip, and the 257th evicted the least recently used one.

**Fix.** A clip or an unknown first version stores no timeline. Ended timelines are evicted first, and one that was requested in the last 30 s never.
If the table is full of those, a request rebuilds its timeline from the directory.

**Test.** `tests/cases/gateway/client_evicts_live_playlist.py` and `tests/gateway/live_playlists_test.cpp`.
