# A survey of three moved poles moved the origin instead

A model that tested the fixes of fleet, provisioning and alerts found it. The poles were reported unchanged, and a later new pole was 100 m off.

**Cause.** From three known labels on, the median offset outranked the saved origin, and then overwrote it.

**Fix.** The median counts only within 1 m of the saved origin. A directory from 82b5ee6 has no saved origin until its next run, which still uses the median.

**Test.** `tests/cases/fleet/moved_poles_shift_map_origin.py`, `tests/e2e/test_provision_repeats.py`.
