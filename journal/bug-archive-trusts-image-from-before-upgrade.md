# `export --all` trusted a disk image from before the upgrade

A model that tested the operator's tools at f03c3d0 found it. A clip's three custodians lost power, one returned with a backup, and the archive was complete without the clip.

**Cause.** The first start on a store of 1cce79a or earlier counted as contact with every pole, so that such a store gives the same archive as before. A restored backup is such a store too.

**Fix.** The pole reports its real contacts, and that this is such a start. The inventory exempts it only if every other pole that answers is on such a start too, and has met no pole that is now silent.

**Limit.** If only poles with such backups answer, they have the same inputs as a site that has just been upgraded.

**Cost.** One byte in an inventory page. If a pole dies during an upgrade, the poles that start after that count as restarted.

**Test.** `history/archive_trusts_image_from_before_upgrade`, which needs a checkout of the earlier release, and `AbsenceTest.AStoreFromBeforeTheUpgradeIsTrustedOnlyWhileTheSiteIsUpgraded`.
