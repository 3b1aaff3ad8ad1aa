# `restore` exited with 0 and listed a cut that no node had

**Found by** a model that tested the core at f03c3d0.

**Symptom.** The cut's source was an earlier, evicted version of the name.

**Cause.** Cuts were checked only if no version returned.

**Fix.** Every restored cut is checked.

**Cost.** One fetch and one inventory for each cut.

**Test.** `restore_lists_evicted_cut.py` in `tests/cases/directory`.
