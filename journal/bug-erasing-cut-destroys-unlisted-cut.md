# Erasing a cut destroyed an overlapping cut that the command had not listed

**Found by** a model that tested cc6dbaf, which caused it.

**Symptom.** A node cut a clip out of range, without storing its segments. The source expired and the operator erased another cut. The first cut then became `active` and could not be fetched.

**Cause.** Poles erased the expired source segments of an erased cut unless a cut that they knew referred to them.

**Fix.** That change was undone at first. It has since returned, now that `cut` refuses to make such a cut (`bug-erasing-source-destroys-unlisted-cut.md`).

**Cost.** As in that file.

**Test.** `tests/cases/directory/erasing_cut_destroys_unlisted_cut.py`. It accepts the refusal, and also has the camera make a cut out of range, which must play. The two cuts have separate sources: with one, the camera's copy saved both, and the script passed on cc6dbaf.
