# With the launcher of 82b5ee6, another site's certificate was refused for only 12 s

A model that tested the fixes of fleet, provisioning and alerts found it. The installed daemon then ran on the old store.

**Cause.** That launcher counted each refusal of the release as a crash, and fell back to itself.

**Fix.** A release that refuses the directory takes its start off the count.

**Test.** `tests/e2e/test_launcher.py`; with a checkout of 82b5ee6, `tests/cases/fleet/old_launcher_bypasses_site_binding.py`.
