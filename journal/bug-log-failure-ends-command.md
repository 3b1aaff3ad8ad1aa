# A failed write of a log line ended a command

A model that tested publishing at 82b5ee6 found it. `publish --live 2>log` died of SIGABRT when the disk filled.

**Cause.** `fmt::print` throws if a write fails, and the handler of that exception printed too. A closed pipe raised SIGPIPE.

**Fix.** `run_command_line` replaces `stderr` with a stream that ignores failures, and blocks SIGPIPE and SIGXFSZ during its writes. That covers every
caller, which a checked print function would not.

**Tests.** `tests/cases/publishing/feed_aborts_when_log_disk_is_full.py`; `test_a_feed_outlives_the_reader_of_its_log`.
