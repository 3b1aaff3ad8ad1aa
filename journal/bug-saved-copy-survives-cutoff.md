# A page kept and replayed video beyond a revocation's cutoff

A model that tested the clients at 1cce79a found it. A saved card whose segments all lay after the cutoff said "Nothing is published under this name
yet", stayed, and then played offline.

**Cause.** Only `withdrawn` deleted copies. A cutoff reaches the page as a shorter length.

**Fix.** A length that is not estimated deletes the copies from there on, whether it comes in `stream` or in `end`, which now names its version.
An estimated length deletes nothing, since the phone may hold segments that no reachable pole has. A saved card with nothing left gives "withdrawn".
`end` also discards buffered segments beyond a certain length.

**Test.** `tests/cases/gateway/saved_copy_survives_cutoff.py` and `tests/gateway/playout/viewer_events_test.cpp`.
