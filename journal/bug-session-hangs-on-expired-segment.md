# Sessions hung on an expired segment

Three models found it at 82b5ee6, testing the directory, forwarding and recorded histories: after an outage, in a clip that expired while it had a
cut, and on a phone from the start.

**Cause.** `PlayoutBuffer` retried `withdrawn` without limit. A phone has only a feed's last revision, from which no segment seems to have expired.

**Fix.** The session skips to the playback start, or ends with `withdrawn` if nothing is left. A pole's name reply carries the first unexpired
segment.

**Cost.** Four bytes in each name reply.

**Test.** `tests/gateway/playout/viewer_events_test.cpp`; `session_hangs_when_cut_source_expires.py`, `session_stalls_on_expired_segment.py`,
`session_hangs_on_expired_segment.py` and `phone_never_starts_partly_expired_feed.py` in `tests/cases`.
