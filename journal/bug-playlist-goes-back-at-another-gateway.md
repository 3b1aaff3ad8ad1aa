# A live playlist's numbers went back at another gateway

An earlier check of the promises with browsers found it. After a camera restart, a player that roamed or whose pole restarted had to reopen its URL.

**Cause.** A new gateway listed the first version, and then joined the current one near its end, so its numbers were lower by all that lay between.

**Fix.** A gateway rebuilds the timeline from the name's history: each earlier version counts with its length or live edge, but no further than the
start of its successor. A gateway that has players completes the old version by the same rule before it moves on, so both give the same numbers.

**Rejected.** Numbers from elapsed time alone need no lengths, but leave a gap at each restart, which a playlist cannot contain. Stock players keep no
redirect or cookie that could carry the offset.

**Remains.** Gateways can still differ where players joined a version late (a camera that began out of
range, or one that returns after a revocation), or where no node supplies an old version's live edge.

**Test.** `tests/cases/gateway/playlist_goes_back_at_another_gateway.py` and `tests/gateway/live_playlists_test.cpp`.
