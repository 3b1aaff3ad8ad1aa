# One control message blocked the daemon

A model that tested the data path at 82b5ee6 found it. A request with a million empty objects blocked the event loop until its neighbours declared the pole dead.

**Cause.** The depth limit was a parser callback, and nlohmann's callback parser scans the parent array at the end of each object.

**Fix.** The header is parsed without a callback, which is iterative, and its depth is checked afterwards. A request's JSON is limited to 256 KiB; video travels in attachments.

**Test.** `tests/cases/forwarding/control_message_with_many_objects_hangs_daemon.py`.
