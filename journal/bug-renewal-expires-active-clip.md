# A repeated `publish --retention` made an active clip `expired`

**Found by** a model that tested the core at 1cc9473, as two bugs.

**Symptom.** The poles were off while the publisher's count of the period ended. They returned and served the clip, and its renewal ended it on every pole. If they had lost power just after the hand-over, all publishers took the clip for expired even with no renewal.

**Cause.** The publisher had signed a feed end for the clip. That applied to any revision that was not over 3 s older than it, and so to every later one.

**Fix.** A publisher signs no end for a revision that it has handed over. The end of a clip states the revision that it ends, in the segment count that it did not use. Stored ones have 0, which is the only revision that released clips have.

**Cost.** None was measured; the record has the same size.

**Tests.** `LateRecordTest.ExpiryAtACutOffPublisherDoesNotEndALaterRenewal`, `tests/cases/history/renewal_expires_active_clip.py`.

With the fix disabled, its part of `LateRecordTest` failed.
