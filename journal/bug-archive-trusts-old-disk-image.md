# A pole with an old disk image vouched for an archive

A model that listed the open bugs wrote the script. With two custodians off and the third restored from an image, `export --all` exited 0 without an acknowledged clip.

**Cause.** The image has a full roster, so its pole counted as an intact custodian.

**Fix.** A pole that has restarted since its last contact with a silent pole counts as silent. `evidence-of-absence.md` has the options and the exemption for an earlier release's store.

**Cost.** One dead pole gives status 3 once two others have restarted, until its key is revoked.

**Tests.** `tests/cases/history/archive_complete_after_old_disk_image.py`, `AbsenceTest.ARestartedPoleMayRunAnOldImageUntilItHasMetTheSilentPoles`.
