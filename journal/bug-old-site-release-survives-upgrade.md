# The old site key's release ran once the new site had sent any order

A model that tested the fixes of fleet, provisioning and alerts found it. The key had been replaced under 82b5ee6.

**Cause.** Binding kept every release if the stored order verified, although the new site's order had replaced the old one's.

**Fix.** Binding removes the releases that the order does not account for ([design](site-binding.md)). Keeping only those that it names would cost every ordinary upgrade its rollback target.

**Test.** `tests/e2e/test_launcher.py`; with a checkout of 82b5ee6, `tests/cases/fleet/old_site_release_survives_upgrade.py`.
