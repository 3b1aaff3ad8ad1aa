# An expired, withdrawn cut kept the bytes of an erased cut

**Found by** a model that tested the lifecycle fixes at 50c098a.

**Symptom.** The segments that an erased cut shared with an expired cut stayed on all holders while that cut, or their source, was withdrawn.

**Cause.** `withdrawn` outranks `expired`, and the rule read only the state. A withdrawn stream also had no expiry timer, so an expiry after the withdrawal went unnoticed.

**Fix.** The rule reads the withdrawn cut's end of custody. Withdrawn cuts, and withdrawn streams that have cuts, keep their timers.

**Cost.** A withdrawn feed with cuts and `--retention` is evaluated once for each segment that expires, as an active one is. None was measured.

**Tests.** `tests/cases/directory/expired_withdrawn_cut_blocks_erasure.py`, and the last two of `UntrustedRetentionTest`, which fail without the fix.
