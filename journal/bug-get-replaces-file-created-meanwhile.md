# `get` replaced a file that appeared during the download

Found by a model that tested the clients at 82b5ee6.

**Symptom.** Another program created the output while `get` waited. `get` replaced it and exited 0.

**Cause.** The output was checked only at the start.

**Fix.** It is checked again after the sync, immediately before the rename. `RENAME_NOREPLACE` would close the last microseconds, but NFS and many
FUSE file systems reject it.

**Tests.** `tests/cases/publishing/get_replaces_file_created_meanwhile.py`.
