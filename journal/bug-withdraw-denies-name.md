# `withdraw` said that an acknowledged clip was never published

A model that tested the fix of `get` found it, on a pole whose link was down. `restore` did the same.

**Cause.** Both read only the local history.

**Fix.** They wait for the record, as `get` does. They deny it only if the poles confirm the list, and give `not_ready` after 30 s otherwise.

**Test.** `tests/cases/directory/withdraw_denies_name_during_link_outage.py`.
