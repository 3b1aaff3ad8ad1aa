# A failing release that had changed the store's format left its pole down

A model that read the documented limits at 82b5ee6 listed it.

**Cause.** The previous release refuses a later format, and the launcher's last resort is the release that fails. No program ran, so no order could help.

**Fix.** The previous release runs on a separate store with no custody, and takes the next release. It never moves or writes `store.db`. It does so only on evidence that a power loss cannot give:
it has run the last resort as its child and seen it end three times, or the last resort has failed its attempt and then run for a timeout without rejoining. In the second case the neighbours may only be off, so the
two take turns until one is connected.

**Failed attempt.** Once the last resort had failed by the count of starts, the confirmed release moved the store away. That also [removed working stores](bug-working-store-set-aside.md), and was undone.

**Rejected.** A copy of the store before each trial: a pole has no room, and restoring it loses what the trial acknowledged.

**Cost.** A release that stays after its trial runs as a child, beside an idle parent, until the next switch. The pole's video is unavailable while it has the separate store. A previous release of 1cce79a or earlier cannot do any of this.

**Tests.** `tests/cases/fleet/format_change_strands_trial_pole.py`, which fails at f03c3d0, and `ReleaseRecoveryTest`. Three tests of the latter fail without the fix. `corrected_release_restores_changed_store.py` runs the whole repair on real processes.
