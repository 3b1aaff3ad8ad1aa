# The browser tests counted the start of playback as a stall

**Found by** a model that ran the end-to-end tests at bafb327. `test_live_feed_plays_for_30_seconds_while_the_layer_count_changes` counted a stall in 1 of 17 runs, and
`test_a_weak_wifi_link_gets_the_layers_that_fit_it` did on a busy host. Neither run recorded where its stall was.

**Cause.** `play()` fires `waiting` before the first frame. `tests/web/playback_recorder.js` discarded that event if `seeking` was true or `played` was empty, but read both when the event was dispatched.
By then the first seek could be complete, so that a few milliseconds had played. If the page set the position before the metadata had loaded, there was no seek yet, and Chromium reported 0 to that position as played.

**Fix.** The recorder uses the order of the events: a stall is a `waiting` after the first `playing`, and not between `seeking` and `seeked`. The assertions are unchanged, and so is the product.

**Test.** `test_playback_recorder.py` failed with the old recorder. `test_an_outage_shows_a_message_and_ends_by_itself` shows that a real stall still counts.
With both rules applied to the same starts, tapped when the pole asks for no hold time, at a load average of about 100 on 32 cores:

| page | starts | stalls by the old rule | by the new rule |
| --- | --- | --- | --- |
| the demo | 117 | 9 | 0 |
| weak Wi-Fi | 33 | 2 | 0 |

**Cost.** None.

**Wrong guesses.** Late delivery: 54 whole runs of the demo had no stall, and about 4 s buffered when each later segment arrived. Shared memory on a busy disk: Chromium uses memfd.
A starved decoder: stopping the renderer for 250 ms does give a stall with a full buffer, which still counts, but no run showed one.
