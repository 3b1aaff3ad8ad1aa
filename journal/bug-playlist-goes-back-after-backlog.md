# A live playlist went back by a camera's backlog

A model that tested the clients at f03c3d0 found it. A version began with a backlog of 20 s, and a spare camera then took over. At another pole, or after a restart, the playlist's end fell from 18 to 9.

**Cause.** A version that may overlap its successor counts the segments that were due by then. That count came from the age of its first record, and so left out the backlog.

**Fix.** It comes from the last revision before the successor. Revisions alone were not enough, since their tolerance grows and leaves several segments of a backlog unreported. So a feed also signs a revision with the last segment of [a backlog](bug-viewers-resume-behind-camera-backlog.md).

**Cost.** One more revision for each backlog, which widens the feed's schedule tolerance by 4 s.

**Test.** `tests/cases/gateway/playlist_goes_back_after_backlog_and_takeover.py`.
