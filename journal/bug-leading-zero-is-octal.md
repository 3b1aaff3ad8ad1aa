# Integers with a leading zero were octal

A model that tested the operator's tools at 82b5ee6 found it. `--radius 0150` covered 104 m.

**Cause.** CLI11 converts integers with base 0.

**Fix.** `decimal_integers.hpp` overloads its conversion for all options at once. Stripping zeros from every argument would have changed passwords and identifiers. Hexadecimal is now refused, and so is a number in `--exclude-channels` that is no channel.

**Test.** `tests/cases/fleet/leading_zero_is_octal.py`, `tests/e2e/test_provision_repeats.py`.
