# A page got no `end`, or `withdrawn`, for a feed that a key's expiry or revocation ended

Two models found it at 82b5ee6, testing the gateway and the directory. After an expiry the page waited for ever. After `revoke --keep-before` it
deleted video that was kept.

**Cause.** These ends change the length but not the revision, and the pusher accepted only a higher one. A lowered limit also fails all pending
fetches with `withdrawn`, which it reported as final.

**Fix.** A viewer takes any change of its version's revision or length. After `withdrawn` from a fetch it asks the directory, and then moves, skips,
ends, retries or fails.

**Test.** `tests/gateway/playout/viewer_events_test.cpp`; `no_end_after_key_expiry.py`, `kept_feed_reported_withdrawn.py` and
`page_gets_no_end_after_key_expiry.py` in `tests/cases`.
