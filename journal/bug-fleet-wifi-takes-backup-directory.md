# `fleet send --wifi` delivered a backup directory's settings

A model that tested the operator's tools at f03c3d0 found it. With `poles/p1.bak` beside `poles/p1`, the pole kept its old password and every command exited with 0.

**Cause.** Each subdirectory counted under its certificate's label, and the first in the directory's order won.

**Fix.** Only the directory that has the name of its label counts, here and for the poles that a survey omits.

**Cost.** A pole's directory must keep its name; otherwise `send` refuses the plan for lacking that pole.

**Test.** `tests/cases/fleet/fleet_wifi_takes_backup_directory.py`.
