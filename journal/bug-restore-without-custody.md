# `restore` succeeded for a clip that every pole had evicted

Two models, which tested custody and the directory at 82b5ee6, found it. `restore` exited 0 and the publisher said "safe to leave", but the clip was gone once it had left.

**Cause.** The check accepted the publisher's released copy, and the publisher had erased its obligations at the withdrawal.

**Fix.** A withdrawal clears the released ranges, so a restoration starts a new hand-over. An inventory lists what poles store in `pole_runs`. `restore` waits until that covers all that the publisher has, and exits with 1 after 40 s without progress.

**Test.** `SafeToLeaveTest.RestorationHandsOverWhatPolesHaveEvicted`; the cases `restore_succeeds_without_custody` and `restore_succeeds_after_poles_evicted_clip`.
