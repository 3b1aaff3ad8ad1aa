# An archive was not on the disk when its export exited 0

Found by a model that tested publishing and export at 82b5ee6.

**Symptom.** After a power loss the last video had only its temporary name and the `.json` files were empty. Every later run skipped those versions
with status 3.

**Cause.** No directory was synced after a rename, descriptions were never synced, and only a missing description counted as a crash.

**Fix.** Each step is durable before the next: the spool if a repeat will need it, the video, its record in the spool, its name, its description. The
spool goes last, and a run ends with one `syncfs`, which covers new parent directories and what an interrupted run left. An empty description counts
as a missing one.

**Tests.** `tests/cases/publishing/archive_not_durable_after_exit.py`; `archive_power_loss_at_every_step.py`, which copies an ext4 image at each
rename and sync. Its first version showed another run's files: `mount` had reused a loop device that a concurrent test's namespace still held.

**Cost.** Six `fsync` calls for each archived file instead of one. [output-records.md](output-records.md) has the times.
