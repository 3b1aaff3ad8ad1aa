# Viewers got the end of an interrupted feed before its acknowledged segments

A model that listed the open bugs wrote the script. A camera with an empty disk signed a lower bound while three custodians were off, and the playlist got `EXT-X-ENDLIST` there.

**Cause.** HLS, pages and sessions took an estimated length for the end.

**Fix.** `FeedEndVerifier` takes one inventory for all viewers of a node. The end is sent if no acknowledged segment can follow. Otherwise sessions and pages get `not_ready`, and
a playlist stays open, and gives 503 once its players have waited for 30 s.

**Rejected.** Waiting for a certain end would keep every recovered feed open while one pole is dead. Counting routes ends the feed early just as the custodians return, because routes precede records.
A 503 for `index.m3u8` would hide the segments that can be played.

**Cost.** While three poles are silent such a recording is an EVENT playlist, which a player that ignores `EXT-X-START` joins near its end. `index.m3u8?end=N` gives a finished one.

**Tests.** `tests/cases/history/hls_ends_before_unreachable_segments.py`, `ViewerEventsTest.AnEstimatedEnd*`, `LivePlaylistsTest.AnEstimatedEndWaitsForSilentPolesAndThenFails`,
`tests/e2e/test_unknown_end.py`.
