# `fleet switch` exited with 0 although poles rolled back

A model that tested the operator's tools at 82b5ee6 found it. On 100 poles it printed "Switched" beside a pole that had rolled back. It did so with no reachable pole too.

**Cause.** It chose the poles to wait for after the trial, when those that had not reported on the trial's order seemed to have nothing staged.

**Fix.** It chooses them before the first order, waits for each reachable pole's report, and adds every pole that turns out to have staged the release. No reachable pole is an error.

**Test.** `tests/cases/fleet/switch_succeeds_despite_rollback.py`. Its failing pole now loses `web_root` after staging, because staging checks that directory.
