# A session skipped most of a replaced feed's recording

A model that tested the viewers at 3f5bf97 found it. After a 32 s outage of its pole, a session on `NAME/v=OLD` delivered segments 0 to 4 and 17, and reported success.

**Cause.** An inventory that failed discarded the measured length. The session then took the recording for a running feed and skipped to its extrapolated edge.

**Fix.** A node keeps a confirmed length until the camera answers as the feed's writer. The end still needs a recent complete inventory; the session [waits for one](bug-session-fails-on-old-inventory.md), as for any estimated length.
A session that opened a versioned name as a recording never skips to a live edge, even if the camera returns.

**Cost.** If the camera returned and this node has taken no inventory since, the old length, or more if reachable poles store more, applies during the node's next outage. A pinned viewer beyond it gets `not_ready`.

**Tests.** `ViewerEventsTest.AReplacedVersionsRecordingSkipsNothingAfterAnOutage`; `tests/cases/gateway/session_skips_rest_of_replaced_feed.py`.
