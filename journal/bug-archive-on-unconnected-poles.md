# Poles that had never met the rest of the site gave a complete archive

A model that listed the open bugs wrote the script, and guessed that no node could detect the state. `export --all` exited 0 without the other group's clip.

**Cause.** A roster held only poles to which there had been a route.

**Fix.** Nodes also count the issued pole keys beside their site certificate (`evidence-of-absence.md`).

**Cost.** Three or more poles that have keys and are not deployed give status 3.

**Tests.** `tests/cases/history/archive_complete_on_unconnected_poles.py`, `AbsenceTest.ThreeUnseenPolesMayHoldAVersionButTwoSparesCannot`.
