# An unconfirmed `revoke --erase` revoked the key

A model that tested the directory and lifecycle at 82b5ee6 found it. With no terminal and nothing after the cutoff, it exited with 0.

**Cause.** An empty list skipped the question.

**Fix.** The question is always asked.

**Test.** `tests/cases/directory/erase_without_confirmation_revokes_key.py`.
