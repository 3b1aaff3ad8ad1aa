# A partial survey silently dropped a pole whose configuration had a typo

A model that tested the operator's tools at f03c3d0 found it. The pole kept an open network, and left the plan and every `pole-ids`.

**Cause.** Any error in a directory that the survey omits was taken to mean that it is not a pole's.

**Fix.** The certificate decides that. An error or a missing position in such a pole's configuration is refused, and a pole that is left out because another has its position gets a warning.

**Cost.** None was measured.

**Test.** `tests/cases/fleet/provision_drops_unreadable_pole.py`.
