# A release that lost its execute permission was never staged again

A model that tested the operator's tools at 82b5ee6 found it.

**Cause.** The digest of a release covers no modes.

**Fix.** The launcher also checks the program's mode. Adding modes to the digest would have made installed launchers remove every new release as damaged.

**Test.** `tests/cases/fleet/release_without_execute_bit_not_restaged.py`.
