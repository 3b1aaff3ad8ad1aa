# A waiting `publish` put its clip back above a correction or a withdrawal

A model that tested the clients at 82b5ee6 found it. It took a daemon restart while another crew published the name.

**Cause.** After a reconnection the command looked for its clip only at the highest version.

**Fix.** It first looks for the version that it published itself, and exits 1 if that is withdrawn.

**Tests.** `tests/cases/publishing/replaced_clip_returns_after_restart.py`.
