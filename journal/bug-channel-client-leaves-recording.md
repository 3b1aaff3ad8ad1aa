# A `/channel` client that opened an ended version got the running feed

A model that tested the fix of [the page that stayed behind](bug-live-page-stays-on-replaced-feed.md) found it. The client had left `is_live` at its default.

**Cause.** The pole took any versioned name with a segment for a live viewer's reconnection. The 6 s in which a new viewer may still move to a running feed also applied to versioned names.

**Fix.** A page states that with `has_played_live`, since a seek and a reconnection look alike. The 6 s apply only to a name without a version.

**Test.** `tests/cases/gateway/resumed_recording_moves_to_live_feed.py` and `tests/gateway/playout/viewer_events_test.cpp`.
