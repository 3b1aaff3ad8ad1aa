# A camera's `key_expiry` alert vanished when its key expired

A model that tested the operator's tools at 82b5ee6 found it.

**Cause.** The expiry ended its routes and feeds, and the collector forgets a publisher with neither.

**Fix.** Such a camera stays for 48 hours, or until its key is revoked or a new one resumes its feed.

**Test.** `tests/cases/fleet/expired_camera_key_clears_alert.py`.
