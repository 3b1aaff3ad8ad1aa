# `provision --certificate ''` left the private key in each pole's directory

A model that tested the fixes of fleet, provisioning and alerts found it. **Cause.** `public.pem` was written, but never removed.

**Fix.** It is removed when the configuration stops naming it.

**Test.** `tests/e2e/test_provision_wifi.py`.
