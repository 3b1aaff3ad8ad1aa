# `revoke --keep-before` voided what one silent pole had before the cutoff

**Found by** a model that tested the core at f03c3d0.

**Symptom.** A withdrawal that a cut-off pole had taken was cancelled, and a clip there became `untrusted`.

**Cause.** The command signed a cutoff record only with three silent poles, but a record has reached the poles when one has it.

**Fix.** It signs one whenever a pole is silent or has records that the node lacks. Signing one always was rejected: poles apply it by their own ages, which differ by up to 1 s, while a complete list is the same everywhere.

**Cost.** One more record for such a revocation.

**Test.** `revoke_voids_records_of_one_silent_pole.py` in `tests/cases/directory`.
