# `export --all` wrote a revoked key's video once it had expired

**Found by** a model that tested the operator's tools at 1cc9473.

**Cause.** The state `expired` hides `untrusted`. The archive and `get` looked behind it only for a withdrawal or a cutoff, so a revocation with no cutoff let them write the version from its spool.

**Fix.** Both use `VersionHistory::is_revoked_or_withdrawn()`. The spool of an untrusted version stays, since `--keep-before` can still keep it.

**Cost.** None was measured.

**Test.** `tests/cases/custody/archive_writes_expired_spool_of_revoked_key.py`.
