# Poles that were removed before deployment blocked every archive

Found by a model that tested custody at c82df68. It was a regression from [evidence-of-absence.md](evidence-of-absence.md).

**Symptom.** Three poles of a draft survey were deleted. On the healthy site, `export --all` exited with 3 and a missing name was `not_ready`.

**Cause.** `provision` wrote `pole-ids` only if it was absent.

**Fix.** It rewrites a list that has a pole which is no longer in the site, also for a pole that the survey omits, and reports that directory as updated.

**Cost.** Removing a pole, or giving it a new key, updates the directories of all poles that listed it.

**Test.** `fleet/removed_poles_stay_in_pole_ids`.
