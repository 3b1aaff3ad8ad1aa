# One unreadable sector stopped every start of a pole

A model that tested the core at 1cce79a found it. The sector was in the first page or in the write-ahead log, even an empty one.

**Cause.** The repairs skip unreadable pages, but SQLite must read those two before any repair can run.

**Fix.** If the store does not open, sectors there that stay unreadable for 5 s are overwritten with zeros, which makes a drive replace them. The existing repair of wrong
bytes follows. Errors in more than 8 pages, or at both ends of the file, still change nothing.

**Cost.** The log's transactions from a bad sector on are lost, as with any damaged frame, and are fetched again from other poles.

**Test.** `tests/cases/custody/one_bad_sector_prevents_every_start.py`.
