# Dead custodians were not replaced while all batteries were low

A model that tested the core at 82b5ee6 found it. With all poles at 19%, a clip stayed at one copy beside three empty poles.

**Cause.** A low pole refused every offer from a custodian.

**Fix.** An item is marked essential while fewer than three poles hold the segment, and a low pole takes those.

**Test.** `RepairTest.LowBatteriesDoNotKeepADeadPoleFromBeingReplaced`; the case `low_battery_poles_refuse_repair`.
