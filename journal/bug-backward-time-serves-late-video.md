# A backward `set-time` served video that a key had signed after its expiry

Two models that tested the core and the operator's tools at 82b5ee6 found it. The new time was still past the key's end.

**Cause.** The correction replaced the setting that had ended the key, so the expiry was dated from the correction.

**Fix.** The correction names that setting, and takes its age. Keeping replaced settings was rejected: poles that refuse a wrong time would never agree on the set
of records.

**Test.** `ArrivalTimeTest.CorrectionThatLeavesAKeyExpiredLeavesItsLateClipUntrusted`, `tests/cases/directory/backward_set_time_serves_late_video.py`.

A later setting that overtook the correction erased the named setting and its age. A node now remembers the ages of superseded settings until it restarts
(`LifecycleRulesTest.CorrectionTakesTheAgeOfASettingThatALaterOneHasSuperseded`).
