# `publish --live` ignored a SIGTERM after Ctrl-C

A model that tested publishing at 82b5ee6 found it. It kept waiting for custody.

**Cause.** `SA_RESETHAND` resets only the signal that arrived.

**Fix.** The handler resets both.

**Tests.** `tests/cases/publishing/second_stop_signal_ignored.py`.
