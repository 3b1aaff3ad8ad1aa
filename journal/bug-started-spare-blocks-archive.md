# A spare that had been started once gave every archive status 3

A model that tested the store and archives at 2fc4dc8 found it, by following the manual's advice to start a spare once. After the site's next restart, `--spare-poles` did not help.

**Cause.** The spare was then a silent pole, so every restarted pole might run an old disk image. The option covered only unseen poles.

**Fix.** The option covers silent poles too. If it covers all of them, restarts do not count. The advice is gone. Without the option the status stays 3, because no node can tell that spare from a dead custodian.

**Cost.** An operator who declares more spares than are off can hide a dead custodian whose two peers run old images. The end of a dead camera's feed stays uncertain while a started spare is off.

**Tests.** `custody/started_spare_blocks_archive`, which fails at 4f23302; `AbsenceTest.ADeclaredSpareThatHasRunCastsNoDoubtOnRestartedPoles`, which was not run without the fix.
