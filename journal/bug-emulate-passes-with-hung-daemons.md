# `emulate` reported a perfect run although daemons hung

A model that tested overload at 82b5ee6 found it. Four of eight phones were stopped before their first tap, and the run was valid with only good sessions.

**Cause.** Daemons report their own lag and sessions, and the emulator noticed only an exit.

**Fix.** Each daemon already reports its lag every second. The run fails if one that no fault has killed or paused is silent for 10 s. At the end, the emulator waits for any that has
missed a report, so a hang more than 2 s before the end fails too. Time during which the emulator itself is paused does not count, so a demo survives a laptop's suspend.

**Test.** `tests/cases/overload/emulate_passes_with_hung_daemons.py`.
