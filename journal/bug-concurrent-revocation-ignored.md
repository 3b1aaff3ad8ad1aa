# A stricter `revoke` that ran out of range had no effect on clips

A model that tested the core at 82b5ee6 found it. The clip stayed `active` although the later command printed that it was no longer served.

**Cause.** Both runs took the same generation, and the kept lists of one generation are united.

**Fix.** The generation is the Unix time, or one above the highest known if that is greater. Two runs in the same second are still united, which keeps
more.

**Test.** `tests/cases/directory/concurrent_revocation_keeps_thief_clip.py`.
