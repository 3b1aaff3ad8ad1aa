# A running feed's playlist answered 410 once its first version was withdrawn

A model that tested the clients after 82b5ee6 found it. It took a roam after a camera restart.

**Cause.** A gateway without the timeline resolved the `from` version, and passed its error on.

**Fix.** A version that is no longer served only uses up its sequence numbers in the rebuilt timeline.

**Test.** `tests/cases/gateway/hls_roam_with_withdrawn_first_version.py` and `tests/gateway/live_playlists_test.cpp`.
