# A camera whose key expired while it had no feed was only on a map that was open

A model that fixed the same fault for cameras with a feed found it by reading.

**Cause.** The expiry ends its routes, and no record names it.

**Fix.** Its neighbouring poles store the key for 48 hours of their running time, and report it. They leave out a camera that had a feed, because only the directory shows that another key has resumed it.

**Cost.** Report format 4; one small synced write every 10 minutes while a pole has such a key.

**Test.** `tests/telemetry/telemetry_service_test.cpp`, `tests/cases/fleet/expired_idle_camera_missing_from_late_map.py`.
