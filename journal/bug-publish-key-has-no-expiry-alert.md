# A key that only `publish --key` used raised no expiry alert

A model that read the documented limits at 82b5ee6 listed it.

**Cause.** The collector looked only at the certificates of nodes.

**Fix.** It also takes the signing key of each running feed from the directory, and of each feed that an expiry has ended in the last 48 hours. The alert is at the feed's origin and names the key.
A key that signs only clips has none: nothing runs that its expiry would stop.

**Test.** `tests/telemetry/telemetry_service_test.cpp`, `tests/cases/fleet/publish_key_has_no_expiry_alert.py`.
