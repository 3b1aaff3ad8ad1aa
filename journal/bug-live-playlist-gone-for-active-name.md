# A phone's gateway answered 410 for the playlist of an active name

A model that tested the clients at 1cce79a found it. The phone was out of range while the version that it played was revoked, and another was on the air.

**Cause.** The request had resolved the name before the revocation, and passed on the refusal of that version's live edge.

**Fix.** For a name without a version, that refusal gives 503. The player's next request resolves the name again, and gets 410 only if the name is withdrawn.

**Test.** `tests/cases/gateway/phone_playlist_gone_after_revocation.py`.
