# A feed that was withdrawn when its key ended returned with a false length

**Found by** a model that tested the core at f03c3d0.

**Symptom.** After `restore`, sessions never ended and `export` reported a gap.

**Cause.** `revoke` and `set-time` measure only playable feeds, and `restore` measured none.

**Fix.** `restore` measures the feeds that lack a certain end, with the same function.

**Cost.** One inventory and one record for each such feed.

**Test.** `restored_feed_of_revoked_key_is_too_long.py` and `restored_feed_of_expired_key_is_too_long.py` in `tests/cases/directory`.
