# Safety announcements were late or hidden

Found by the model that wrote [safety-announcements.md](safety-announcements.md).

**Only eight were shown (fixed).** A ninth hid the oldest, which was still in force. The page scrolls and only the site key can add one, so the limit is gone.
`AnnouncementTest.APoleShowsAllInForceNewestFirst` shows it. Each change sends the whole list to every page, at most 0.6 kB for each announcement of plain text.

**Late on overloaded channels (open).** On main-stage with four channels of 72 Mbit/s (seed 44), 0.992 of the deliveries were on time at 1cce79a, and 0.990 with a reserve in admission. The slowest took about 20 s.
[A window of their own](bug-announcement-freezes-crowded-pole.md) lowered that to 0.978, and neither freeing its slots sooner (0.979) nor doubling it (0.979) helped. On shared channels they therefore still
displace segments: 0.991 and 0.995 on seeds 44 and 45, against 0.992 and 0.996 at 1cce79a.
`tests/cases/simulation/announcements_are_late_on_narrow_channels.py` shows it.

A trace of the 73 late deliveries of seed 44 showed that most went to pages with no video that had stayed at one central pole. With all video stopped none was late, so the cause is the video of
[hidden poles](bug-hidden-poles-freeze-viewers.md). TCP's backoff made it worse: it left only about four attempts in the 2.8 s after the longest wait.
A page's socket now has `TCP_THIN_LINEAR_TIMEOUTS`, and so has its model. `ServerTest.AWebSocketHasLinearTimeouts` checks the real socket; the gain is simulated.

| seed 44, one run each | late of about 8,500 | admitted good |
| --- | --- | --- |
| before | 73 | 0.71 |
| **linear timeouts** | 44 | 0.72 |
| timeouts of at most 0.3 s, which Linux does not offer | 27 | 0.72 |
| pages with no video wait at most 0.66 s | 48 | 0.68 |
| that, and such a phone is disassociated after 0.8 s with no acknowledgement | 45 | 0.68 |
| on shared channels, no video for 0.25 s of each second | 33 | 0.62 |
| no video for 1.5 s; 3 s; 4.5 s | 26; 7; 0 | 0.29; 0.24; 0.18 |
| no video for 4.5 s, only where phones starve | 32 | 0.41 |

Only stopping all video delivers to every page, and it [freezes most viewers](bug-announcement-freezes-crowded-pole.md), so it was not kept.
On fresh seeds 301 to 303, linear timeouts lowered the late deliveries from 89, 59 and 116 to 31, 34 and 67, with admitted good at 0.74 before and after.
No cost showed on seeds 201 and 202: front-row had 0.997 good sessions before and 0.998 after, layer-herding 0.998 and 0.996, and narrow-channels 0.67 and 0.66 (0.70 and 0.62 by seed).

**Late after a roam (open).** A browser is not told that its phone has changed pole, and the new pole does not know the old connection, so only the page's next ping finds out. An earlier attempt with a shorter period
gained almost nothing, and 620 refused pages already take a seventh of a radio with their pings. Warning a page before its pole moves it is untried.
A period of 3 s, not 4, was tried on three poles with 450 pages that walk at 2 m/s, most of them refused. Over 12 fresh seeds the late deliveries fell from 11 to 2 of 37,800, and the slowest rose from 6.1 to 8.4 s.
But a full pole then plays fewer viewers: on seeds 301 to 312, `AtLeast180PlayHoweverManyAsk` failed 8 times against 4, and `ALargeAccessPointRecoversFromAnArrivalStorm` 4 times against 2. It was not kept.

**A phone that is turned away (impossible).** A phone that no access point associates can receive no frame, and a browser has no other radio.
