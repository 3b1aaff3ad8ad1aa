# Poles give VLC different playlist numbers after a backlog

The model that [stopped VLC's freeze](bug-vlc-freezes-after-backlog.md) recorded it as the cost of that fix. VLC can freeze or skip when it changes poles. It is open: a fix was tried and undone.

**Cause.** VLC's playlist skips no numbers, so its numbers and timestamps depend on when that pole's players joined the version.

**Trials.** VLC 3.0.24 played a generated playlist that skips 20 s, once for each variant.

| variant | result |
| --- | --- |
| a plain gap | frozen for 19 s |
| `EXT-X-DISCONTINUITY` | stops |
| that, with the init segment before the next segment's bytes | plays on |
| segments with no `tfdt` box | plays on |

**Attempt.** Every player got the same numbers. VLC's live segments had no such box, so its demuxer continued its own clock. The discontinuity was rejected because
only the pole that skipped would mark it. With real nodes, VLC played at the full rate for 2 minutes after a backlog of 24 s, through two changes of pole.

**Why it was undone.** A model that tested it with real nodes found that VLC then froze after a forward seek in a live feed, in 6 of 6 players: for 20 s after a seek of 20 s.
With the box, the same seeks played on. That needs no fault, whereas this bug needs a backlog and a change of pole.

**Cost.** None, since the code is gone.

**Test.** `tests/cases/gateway/vlc_playlist_differs_after_backlog.py` is expected to fail.
