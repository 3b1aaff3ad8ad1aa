# After an upgrade, evicted video that a publisher had withdrawn was reported as lost

Found by a model that tested upgrades from 82b5ee6.

**Cause.** There a publisher's withdrawal ended custody, and now it does not. The evicted segments were then required and absent.

**Fix.** At its first start, a pole records the absent segments of such versions as released. If another pole still has them, it restores three copies.

**Tests.** `SurplusTest.WithdrawnVideo*`; `directory/upgrade_reports_evicted_video_as_disk_loss`, which needs a build of 82b5ee6.
