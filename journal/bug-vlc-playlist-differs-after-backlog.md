# Poles give VLC different playlist numbers after a backlog

The model that [stopped VLC's freeze](bug-vlc-freezes-after-backlog.md) recorded it as the cost of that fix. VLC can freeze or skip when it changes poles. It is open: two fixes were tried and undone.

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

**Second attempt.** Every player got the same numbers, and for VLC the pole that skipped put `EXT-X-DISCONTINUITY` and the init segment before the first segment after the skip.
Only that pole needs the mark, since any other lists no gap. With real nodes and a backlog of 24 s, VLC displayed the full rate through two backlogs and two changes of pole, also if it joined at the mark.
But seeks failed from then on, even those that stayed after the mark:

| playlist | seeks of 6 to 60 s, either way | those with at least 2 s below half the frame rate |
| --- | --- | --- |
| today's | 13 | 0 |
| marked | 13 | 11 |
| marked, with `EXT-X-PROGRAM-DATE-TIME` so that VLC knows the gap | 9 | 8 |

The worst showed next to nothing for all 12 s that were measured. A seek is more common than a change of pole, so this was undone too.

**What would work.** VLC needs timestamps with no gap, so all poles must agree on the segment at which players join a version. That needs a signed join point in the version's first record,
which a camera that began out of range does not know when it signs. It was not built.

**Cost.** None, since the code is gone.

**Test.** `tests/cases/gateway/vlc_playlist_differs_after_backlog.py` is expected to fail.
