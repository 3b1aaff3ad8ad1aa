# `CUT/v=VERSION/32=source` had other bytes once the source ended

**Found by** a model that tested the NDN interface.

**Cause.** The packet wrapped the source's current revision, and its name has no revision.

**Fix.** It wraps the first revision, which a pole's reply for a cut now includes for phones. A longer name was rejected, because clients that ask without CanBePrefix would get nothing.

**Test.** `tests/cases/forwarding/ndn_source_name_is_reused.py`.
