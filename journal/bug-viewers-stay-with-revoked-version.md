# Revoking a key that had taken over a name froze or ended its viewers

Three models found it at 82b5ee6, testing the directory, forwarding and the gateway. Sessions sent only keepalives. Pages showed "withdrawn" for a
live name, and deleted their copies of the genuine feed.

**Cause.** Both kinds of viewer moved only to higher versions, and a page deleted every version of the name.

**Fix.** `StreamFollower` decides for sessions and pages. A live viewer whose version is confirmed as withdrawn moves to the name's running version,
also a lower one. The pole's refusal carries the revocation for a phone that missed it. The page's `error` names one version, and only that is
deleted.

**Test.** `tests/gateway/playout/viewer_events_test.cpp`; `revoking_intruder_ends_genuine_feed.py`, `session_freezes_after_revoking_replacing_feed.py`
and `session_stalls_after_newer_version_is_revoked.py` in `tests/cases`. The last two now require the return, not just an end.
