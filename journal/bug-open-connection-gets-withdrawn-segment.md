# After a pause, an open control connection got a withdrawn segment

A model that tested the core after 82b5ee6 found it. A new connection was refused.

**Cause.** The connection reuses its resolved record, and a fetch went ahead while the directory answered `not_ready`.

**Fix.** While the directory catches up, a fetch first resolves its stream at a neighbour. That covers all callers.

**Test.** `tests/cases/directory/open_connection_gets_withdrawn_segment.py`.
