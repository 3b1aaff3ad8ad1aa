# A command exited 0 although its result could not be written

A model that tested the clients at 82b5ee6 found it. With standard output on a full disk, `--json` left an empty file.

**Cause.** The buffer was flushed only at exit, unchecked.

**Fix.** `run_command_line` flushes and checks it.

**Tests.** `tests/cases/publishing/result_lost_on_full_disk_exits_zero.py`.
