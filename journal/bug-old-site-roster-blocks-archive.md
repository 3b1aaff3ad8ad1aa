# A store that two sites wrote kept the old site's poles and custody

A model that tested the fixes of fleet, provisioning and alerts found it. `export --all` exited with 3, and every pole had a `dead_pole` alert.

**Cause.** Only records were filtered by site.

**Fix.** Binding such a store erases the roster, the neighbours and the map's layout. Custody of a stream that only the other site's records describe is suspended, not erased, since the configured certificate may be the wrong one.

**Cost.** A pole that was off from before the upgrade did not count as missing. The roster is therefore set aside, and its poles count again if `pole-ids` or a certificate shows that they
are the site's (`AbsenceTest.TheRosterOfTwoSitesKeepsThePolesWithIssuedKeys`). A site with neither must run `provision` again and copy the directories. A map that is open during the upgrade can learn the old identifiers again from poles that still run 82b5ee6.

**Test.** `tests/e2e/test_launcher.py`; with a checkout of 82b5ee6, `tests/cases/fleet/old_site_roster_blocks_archive.py`.
