# An EVENT playlist gave 503 at once on a pole with a longer uptime

A model that tested the viewers at 3f5bf97 found it.

**Cause.** `opened` in the URL is the first pole's monotonic clock, and the second pole compared it with its own. Daemons on one host share that clock, so no test showed it.

**Fix.** `opened` only identifies the playlist, and each pole times it from its own first request. Site time was not used, since an operator can change it.

**Cost.** The timeout starts again when a player changes poles, or when the table of 4,096 playlists is full.

**Test.** `tests/cases/gateway/event_playlist_fails_at_another_pole.py`, which runs one pole in a time namespace.
