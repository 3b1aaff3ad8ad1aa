# A stolen publisher key could destroy acknowledged video

**Found by** the models that wrote the retention rules, who listed it as a limit. The three variants below were found by the model that fixed it, by reading the rules.

**Symptom.** A thief withdrew a clip and published enough to fill the stores. `revoke --keep-before` made the clip `active` again, but no pole had its segments.

**Cause.** One state decided both service and custody, and a publisher's key could change it. There were four ways:

1. A withdrawal suspended custody, so the bytes could be evicted, and a full directory could replace the record with a tombstone.
2. A revision with a retention period of one second did the same.
3. A revision that called the clip a cut of erased video had it erased at once.
4. A revision by another key with the same prefix made every stored manifest fail verification, so the scrubbers erased them as corrupt.

**Fix.** `StreamStatus` has a `custody_state` beside `state`. It counts only the site key's withdrawals, and ignores a revision that could shorten
the custody of a lower trusted one. Such video is scrubbed and repaired like `untrusted` video. A version belongs to the key of its oldest trusted revision.

A grace period after a publisher's withdrawal was rejected, because a thief can wait. So was protecting the video only from the same key's new video: once the
thief has filled the stores, any honest camera evicts it.

**Tests.** `StolenKeyTest`; `tests/cases/directory/stolen_key_evicts_withdrawn_video.py`. `LateErasureTest`, one `StreamRulesTest` and one test in `test_fleet_contents.py` freed space with a publisher's key, which is this bug.
They now use the site key, with the same expectations.

**Cost.** A publisher's withdrawal frees no space until the site key repeats it, or the retention period ends.

**Remains.** A thief who signs an early end for a feed that has a retention period makes its later segments expire with the earlier ones.
