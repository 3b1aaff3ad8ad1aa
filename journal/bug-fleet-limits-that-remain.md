# Three limits of the site key and of releases that remain

A model that read the documented limits at 82b5ee6 listed them. Each has a script in `tests/cases/fleet` that is expected to fail. The options below were reasoned about, not built.

**A stolen site key cannot be revoked** (`stolen_site_key_cannot_be_revoked.py`). The thief can sign whatever the operator can, including a successor key. Only a second, offline key that was installed beforehand
could tell them apart, and that is a new feature. [Replacing the site](site-binding.md) now works.

**A healed partition discards one side's fleet changes** (`healed_partition_discards_switch.py`). Poles cannot sign, so they cannot merge two releases, and two packages have no merge. Refusing orders without a majority of the poles
would prevent it. But docs/fleet.md lets both sides send orders, and a site that is being built or dismantled has no majority.

**A release can strand poles** (`format_change_strands_trial_pole.py`). A rollback across a change of the store's format needs a copy of the store, for which a pole has no room, and restoring it would lose the custody that the
trial has acknowledged. No release has changed that format. A confirmed release that later stops exchanging releases could be detected only by a second, unchanging program on the mesh.
