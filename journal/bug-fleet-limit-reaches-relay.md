# A fleet-wide `custody_mb` made the off-site relay a custodian

A model that tested the operator's tools at 82b5ee6 found it.

**Cause.** The override replaced the relay's 0 like any other value.

**Fix.** A pole's own 0 stays. To give such a pole custody, edit its own file.

**Test.** `tests/cases/fleet/fleet_custody_limit_reaches_off_site_relay.py`.
