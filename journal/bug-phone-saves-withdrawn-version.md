# A phone saved a withdrawn version whose retention period had passed

A model found it by reading the code at ae1c009. A repeated `get` wrote the version from its spool, as if it had only expired.

**Cause.** A phone has no history, and a pole refuses an expired and a withdrawn version with the same error code.

**Fix.** The refusal carries the name's highest withdrawal, so the command resolves the version and then asks its own daemon, with the control method `is_version_withdrawn`. An archive does the same for a version that the node does not list.

**A revoked version.** The refusal brought the revocation, but after a restart the phone lacked the record to judge by it. If a revocation voids the version or its source, or shortens an expired feed, the refusal now has those records too,
and the command reads the result with `find_version_history`. Treating every such version as unknown was rejected: a phone could then keep no expired version.

**Cost.** One name lookup for each such version in a spool, and up to two more records in such a refusal. None was measured.

**Tests.** `gateway/phone_saves_withdrawn_version`, which fails at 4f23302; `gateway/phone_saves_expired_version_after_cutoff`; `LateRecordTest.RefusalTellsANewPhoneThatAnExpiredVersionIsRevoked`.

With the fix disabled, its part of `LateRecordTest` failed.
