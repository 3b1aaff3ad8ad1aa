# A later offline clip loses to an offline clip of an older release

**Found by** a model that tested the lifecycle fixes at 50c098a. 392033e caused it. It is open.

**Symptom.** 1cce79a published a clip with no pole in range. After the upgrade, a node that had never seen it published the name with no pole in range, and the name still meant the first clip. Publishing again in range corrects it.

**Cause.** 1cce79a gave an offline clip 2^51 plus its clock version. An offline clip now takes the plain clock version, so that a later connected one passes it.

**Partly fixed.** A `publish` that is still running when the poles return publishes the clip again (`bug-offline-repeat-loses-to-earlier-clip.md`). After its `--timeout` or a kill, the daemon has only the signed segments of the low version.

**Why the rest is open.** The new offline clip must be above the old one and below a later connected one, so connected versions would have to move above 2^51 too. Versions of feeds with no pole in range would have to move above those,
yet stay below 2^52, from which released nodes take a version for forged. Halving the clock's range of 60 years would fit both. That renumbers every publication, and so changes stream identifiers and seeded simulations.
That was built, with a range of 30 years and a base of 2^51 + 2^50 for isolated feeds. The producer's tests passed, but `ScaleFailureTest.AdmissionAndDampingPreventLayerHerding`, which depends on its seed, then failed on its own. The change was dropped, and the script was not run with it.
392033e stays because its bug was worse: any offline clip beat a later connected one, with no upgrade involved.

**Cost.** That of the partial fix.

**Test.** `tests/cases/directory/offline_clip_loses_to_clip_of_old_release.py` fails with `PREVIOUS_CHECKOUT` at 1cce79a. CI has no second checkout, so it does not run it.
