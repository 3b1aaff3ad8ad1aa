# Live viewers were moved to the start of an ended recording

A model that checked recorded histories at 82b5ee6 found it. A spare camera handed over what it had recorded out of range, and viewers stayed in it
although the main camera took the name back.

**Cause.** They moved to any higher version, and looked for another only while theirs was running.

**Fix.** A live viewer leaves a running feed for an ended version only after 6 s, and goes on following the name. A live session ends no sooner than 6
s after it learns of the end.

**Test.** `tests/cases/history/live_viewers_replay_ended_spare_feed.py` and `tests/gateway/playout/viewer_events_test.cpp`.
