# A live page resumed in the old version after an outage

A model that tested the gateway at 82b5ee6 found it. The camera had been stopped and restarted meanwhile, and the page stayed a minute behind.

**Cause.** The pusher did not look for a new version once its own had a final record.

**Fix.** A page that reconnects with `is_live` and `has_played_live` follows the name. A page that opened a recording does not send `is_live`.

**Test.** `tests/cases/gateway/live_page_stays_on_replaced_feed.py` and `tests/gateway/playout/viewer_events_test.cpp`.
