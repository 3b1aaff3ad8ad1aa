# An archive omitted a clip whose later version was void and had expired

A model that tested the operator's tools at f03c3d0 found it. `get` played the clip, and `export --all` exited with 0 without it.

**Cause.** A version has one state, and `expired` or `cut_source` hid its revocation or erasure. The archive took it for a replacement.

**Fix.** The history also has `underlying_state`. Only a version that is otherwise active replaces a clip. The spool of an erased or post-cutoff version is no longer written as expired.

**Cost.** None measured.

**Test.** `tests/cases/fleet/archive_omits_clip_behind_voided_version.py`, which fails at f03c3d0. `custody/archive_writes_spool_of_erased_version` and `custody/archive_writes_expired_spool_after_cutoff` cover the spools; they were written after the fix.
