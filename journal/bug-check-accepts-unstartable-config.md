# `ridgecastd --check` accepted a configuration that cannot start

A model that tested the operator's tools at 82b5ee6 found it. A release with a missing TLS file was `staged`.

**Cause.** Only the gateway opened `tls_certificates` and `web_root`.

**Fix.** `--check` loads both with the gateway's own classes. Listening addresses are still left to the trial, since the running daemon holds them.

**Test.** `tests/e2e/test_launcher.py`, `tests/cases/fleet/check_accepts_unstartable_config.py`.
