# `fleet send` restarted a pole into a release that it had rejected

A model that tested the operator's tools at 82b5ee6 found it.

**Cause.** The boot state held only the latest attempt, so a later trial erased the failure of the active release.

**Fix.** `BootState::rejected` remembers it, in a file of its own because older launchers rewrite the other two. A pole that is cut off still tries again.

**Test.** `tests/fleet/switch_test.cpp`, `tests/cases/fleet/send_restarts_pole_into_rejected_release.py`, whose pole now loses `web_root` after staging.
