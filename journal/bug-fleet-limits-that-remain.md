# A stolen site key cannot be revoked

A model that read the documented limits at 82b5ee6 listed it. `tests/cases/fleet/stolen_site_key_cannot_be_revoked.py` is expected to fail.

The thief can sign whatever the operator can, including a successor key. Only a second, offline key that was installed beforehand
could tell them apart, and that is a new feature. [Replacing the site](site-binding.md) now works.

See also [format changes](bug-format-change-strands-trial-pole.md), and [partitions](bug-healed-partition-discards-switch.md), which were first thought to be limits too.
