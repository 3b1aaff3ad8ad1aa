# Two poles disagreed on `EXT-X-ENDLIST` after 6 to 8 s off the air

A model that tested the rebuilt timelines found it. The player's pole continued the playlist, and the next pole ended it.

**Cause.** A pole with players timed the 6 s from the first request that saw the end. A pole that rebuilt the timeline used the records' ages.

**Fix.** Both use the records' ages when the next version appears, so such a gap ends the playlist everywhere. Poles can still differ if a gap is within the error of those ages of 6 s.

**Test.** `tests/cases/gateway/playlist_end_differs_between_poles.py` and `tests/gateway/live_playlists_test.cpp`.
