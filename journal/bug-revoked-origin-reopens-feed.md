# Revoking a dead pole made an ended feed run again

**Found by** a model that tested the core at f03c3d0.

**Symptom.** A feed that had been published through that pole with `--key` lost its length, and sessions never ended.

**Cause.** The pole's feed end became void, and the site key could end only feeds whose own key was revoked.

**Fix.** The site key's end also applies once the origin is revoked, and `revoke` measures those feeds. Keeping the void end was rejected, since a thief may have signed it. If too few poles answer, the command must be repeated.

**Cost.** One inventory and one record for each such feed.

**Test.** `revoked_origin_reopens_ended_feed.py` in `tests/cases/directory`.

**A failure on the way.** The first version passed 1 of 2 runs, probably because poles that still lacked the revocation made the inventory incomplete. The measurement is now repeated for up to 3 s.
