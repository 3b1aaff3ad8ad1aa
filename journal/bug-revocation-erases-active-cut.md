# `revoke --erase` destroyed a valid key's cut that the previous run had left playing

**Found by** a model that tested the operator's tools at 1cce79a. The cut had been made through a cut of the revoked key, from a valid source.

**Cause.** The list followed all ancestors, as for a withdrawal, but a revocation stops only the cuts whose source it voids.

**Fix.** `revoke` lists a cut only for its source.

**Test.** `tests/cases/directory/revoke_erase_destroys_active_cut_of_cut.py`.
