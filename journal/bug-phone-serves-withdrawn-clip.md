# A phone's NDN socket served a withdrawn clip without time limit

**Found by** a model that tested the clients at 1cce79a. The phone had been out of range for the 3 s in which the withdrawal was broadcast.

**Cause.** Sessions ask their pole every 30 s. Interests for versioned names, and an open control connection, used the phone's own record for ever.

**Fix.** Both resolve a version again that the phone has not resolved for 30 s. With no answer, Interests are served as before.

**Test.** `tests/cases/forwarding/phone_ndn_serves_withdrawn_clip.py`.
