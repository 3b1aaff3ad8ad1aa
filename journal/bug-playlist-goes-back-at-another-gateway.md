# A live playlist's numbers went back at another gateway

An earlier check of the promises with browsers found it. After a camera restart, a player that roamed or whose pole restarted had to reopen its URL.

**Cause.** A new gateway listed the first version, and then joined the current one near its end, so its numbers were lower by all that lay between.

**Fix.** A gateway rebuilds the timeline from the name's history: each earlier version counts with its length or live edge, but no further than the
start of its successor. A gateway that has players completes the old version by the same rule before it moves on, so both give the same numbers.

**Rejected.** Numbers from elapsed time alone need no lengths, but leave a gap at each restart, which a playlist cannot contain. Stock players keep no
redirect or cookie that could carry the offset.

**After a cutoff.** `revoke --keep-before` shortened a version that players had followed, so a rebuilt timeline was lower. Such a version now uses up the numbers of its original
length in both kinds of timeline. A player whose feed is cut off and continued by a spare can therefore skip a few numbers.

**Remains.** Gateways can still differ where no node supplies an old version's live edge. [Late joins](bug-playlist-differs-after-late-join.md) have their own entry.

**Test.** `tests/cases/gateway/playlist_goes_back_at_another_gateway.py`, `playlist_goes_back_after_revocation_cutoff.py` and `tests/gateway/live_playlists_test.cpp`.
