# An ended feed stayed "live" after a seek

A model that tested the clients at 1cce79a found it; 82b5ee6 did not have it. The page was paused while the camera's daemon ended the feed. After a
seek its bar had no length, and "Back 10 seconds" went to the end.

**Cause.** The pusher sent a record only if its revision differed from the page's. An end by the daemon or by a cutoff changes the length alone.

**Fix.** A subscription states the length that the page holds, and the pusher compares that too.

**Test.** `tests/cases/gateway/ended_feed_is_live_after_seek.py` and `tests/gateway/playout/viewer_events_test.cpp`.
