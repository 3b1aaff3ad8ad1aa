# A pole that missed `--allow-service-change` never caught up

A model that tested the operator's tools at 82b5ee6 found it. The pole rolled back from every later release.

**Cause.** The permission belonged to one order, and the next switch replaced it.

**Fix.** Orders carry the number of the last release that was activated with it, in an appended field that older poles ignore. The attempted release applies it, and not the one that plans the attempt, so it also helps a pole that returns with older software. That one attempt does not check the pole's services.

**Test.** `tests/fleet/switch_test.cpp`, `tests/cases/fleet/returning_pole_rejects_active_release.py`.
