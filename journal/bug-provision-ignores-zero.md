# `provision --obstacle-loss 0` was ignored

A model that tested the operator's tools at 82b5ee6 found it.

**Cause.** A value equal to the default counted as an absent option. An empty password, host name, certificate or second radio was ignored in the same way.

**Fix.** The command records which of these options were given.

**Test.** `tests/cases/fleet/provision_ignores_zero_obstacle_loss.py`, `tests/e2e/test_provision_repeats.py`.
