# A restart reported evicted segments as lost

A model that tested custody at 82b5ee6 found it. A pole that restarted within 60 s of evicting withdrawn video counted it in `custody.segments_lost`.

**Cause.** `Scrubber` compared the ledger with the store before the ledger had suspended the obligations of ended video again.

**Fix.** It checks only segments whose custody the directory requires.

**Test.** `tests/cases/custody/restart_reports_evicted_segments_as_lost.py`.
