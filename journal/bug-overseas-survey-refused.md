# `--country FR` refused a correct survey of Réunion

A model that tested the fixes of fleet, provisioning and alerts found it. The message said that its axes were exchanged.

**Cause.** tzdata lists a territory under its own code, and the exchanged position is nearer to Paris.

**Fix.** A position within 100 km of any listed city is accepted. An exchange that happens to land there goes unnoticed.

**Test.** `tests/e2e/test_provision_repeats.py`.
