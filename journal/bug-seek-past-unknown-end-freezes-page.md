# A seek past an end that the page did not know froze it

A model that tested the clients at 1cce79a found it. A paused page's seek bar keeps growing after its camera has stopped. A drag into that part
gave "No signal" for good. After a power loss, `end` also stated the page's own position as the feed's length.

**Cause.** `end` arrived before any segment of the seek. `SinkDriver` left its seeking state only with a segment, so it never reported the end,
while the policy had stopped retrying. The pusher took the requested segment for the end of a feed with no final record.

**Fix.** `SinkDriver` reports an end that arrives during a seek, and the page moves its position to that end. It then goes on to a newer version,
as after any end. The pusher takes the length from the inventory, unless the page has received later segments.

**Test.** `tests/cases/gateway/seek_past_unknown_end_freezes_page.py` and `tests/gateway/playout/viewer_events_test.cpp`.
