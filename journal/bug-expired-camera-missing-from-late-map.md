# A map that was opened after a camera's key had expired showed no alert

A model that tested the fixes of fleet, provisioning and alerts found it.

**Cause.** The collector only retained an entry that it already had. The expiry removes the routes and running feeds that create one.

**Fix.** It also adds the publisher of each name's latest feed that the expiry of its key has ended within 48 hours. The directory keeps that age across restarts. A camera that had no feed running is still shown only by a map that saw it.

**Test.** `tests/cases/fleet/expired_camera_missing_from_late_map.py`, `tests/telemetry/telemetry_service_test.cpp`.
