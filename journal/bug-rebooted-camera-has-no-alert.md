# A camera that rebooted was off the air with no alert

A model that tested the operator's tools at 82b5ee6 found it.

**Cause.** Only a segment written by this process made a feed a source.

**Fix.** Once the directory is ready, the node's running feeds with no writer become sources that have had no input since the start.

**Test.** `tests/telemetry/telemetry_service_test.cpp`, `tests/cases/fleet/camera_reboot_clears_alert.py`.
