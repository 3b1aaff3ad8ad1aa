# "Go live" restarted an ended feed from 0:00

A model that tested the pages in Chromium at 82b5ee6 found it. The feed had ended during a pause.

**Cause.** The page let the pole choose the position, which for an ended feed is its start.

**Fix.** After a request for the live picture, the page seeks to the end of a feed that has ended.

**Test.** `tests/cases/gateway/go_live_restarts_ended_feed.py`.
