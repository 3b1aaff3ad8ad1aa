# After a cutoff that kept nothing, every archive exited with 3

A model that tested the operator's tools at f03c3d0 found it, with a stolen key that had published nothing before the theft.

**Cause.** A revocation showed its cutoff only by the records that it kept, so this one equalled a revocation without `--keep-before`.

**Fix.** Every revocation with a cutoff states `cutoff_delay`. One that an earlier release signed needs the command again.

**Cost.** One more list entry in the record.

**Test.** `tests/cases/fleet/cutoff_that_keeps_nothing_blocks_archive.py`, which fails at f03c3d0.
