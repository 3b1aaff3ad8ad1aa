# A plain `revoke` expired a renewed clip, and destroyed segments of it

**Found by** a model that tested the lifecycle fixes at 50c098a. 392033e and 4371b74 together caused it.

**Symptom.** A repeated `publish` had renewed a clip. After its first period, `revoke` made it `expired`, and all holders destroyed the segments of a cut that had been erased earlier. `--keep-before` then served the clip with a gap.

**Cause.** With no trusted revision, the first one is in force, and retention ignored the higher ones. A cutoff before the renewal did the same, and so did revoking a feed whose later revisions report a stall.

**Fix.** Custody, and the state of an untrusted version, take the later of two expiries: by the revision in force, and by the highest revision of the same signer, void or not. A void revision never extends the service of a kept one.

**Cost.** A thief can keep the revoked key's video in custody by renewing it; `--erase` ends that. None was measured.

**Tests.** `tests/cases/directory/revoke_destroys_renewed_clip.py`, and the first three of `UntrustedRetentionTest`, which fail without the fix.
