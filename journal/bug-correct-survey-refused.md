# `provision` refused a correct survey

A model that tested the fix for [exchanged axes](bug-survey-axes-exchanged.md) at c82df68 found it. A new site near Almería, at 37.24, -1.78, exited with 2, because the exchanged position is near Nairobi. 82b5ee6 accepts it.

**Cause.** With no `--country`, a heuristic decided, and it matches 17 of 286 correct positions. Its remedy, `--country`, also turns on the Wi-Fi plan.

**Fix.** The heuristic gives a warning that names both positions. Only a position that contradicts the stated `--country` is refused.

**Cost.** An exchanged survey with no `--country` is provisioned again unless it is in the open sea, and mirrors the map.

**Test.** `tests/e2e/test_provision_repeats.py`, `tests/cases/fleet/provision_refuses_correct_position.py`.
