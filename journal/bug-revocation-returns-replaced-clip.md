# A revocation that voided nothing brought back a replaced clip

**Found by** a model that tested the operator's tools at 1cce79a; the fix in `bug-erasure-destroys-unlisted-cut.md` caused it.

**Cause.** A thief's erased version must not hide the one that it replaced, even under a later cutoff. The rule took any erased version of a revoked key for such a one, also a cut that a withdrawal had erased.

**Fix.** It applies only if a revocation of that key has ordered an erasure, and no ancestor is withdrawn or was erased with another key. A model that tested cc6dbaf found the second condition missing.

**Tests.** `revocation_returns_replaced_clip.py` and `second_erasure_returns_replaced_clip.py` in `tests/cases/directory`.
