# Open viewers played a thief's video after the cutoff

A model that tested the clients after 82b5ee6 found it. A page was sent 22 segments of an ended feed of which 4 were kept.

**Cause.** `fetch_segment` checked the caller's stale record, and no viewer of an ended feed looked at the directory again.

**Fix.** A fetch checks the directory's current record, also of a cut's source. Every viewer follows its record, and resolves it at least every 30 s,
since a phone can miss a broadcast.

**Test.** `tests/gateway/playout/viewer_events_test.cpp`; `page_plays_past_revocation_cutoff.py` and `session_plays_past_revocation_cutoff.py` in
`tests/cases`. The second counted segments that had been delivered before the revocation, and now counts only later ones.

**A wrong test.** `page_plays_past_revocation_cutoff.py` also counted the five segments that fill the page's buffer before `revoke` runs, so it failed whenever the cutoff kept four.
It now counts those after the revocation, and also requires the right `end`.
