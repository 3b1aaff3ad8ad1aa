# A page that played smoothly kept a stale catalogue

Two models found it at 82b5ee6, testing the gateway and the pages. An ended stage kept its LIVE badge, and "No stage is live right now" stayed under
live video.

**Cause.** The pole sent a catalogue only in answer to a message, and such a page sends none.

**Fix.** Each page has a timer of 15 s. While pages are open, a pole samples its cameras' reachability every 2 s, so that one failed sample does not
mark a stage as silent.

**Test.** `tests/cases/gateway/playing_page_keeps_stale_catalog.py` and `tests/gateway/playout/viewer_events_test.cpp`.
