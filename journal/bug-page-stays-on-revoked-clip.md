# A page stayed on a revoked key's clip

A model that tested the clients at 1cce79a found it. Another key published a clip under a stage's name, and was revoked after the page had played it.
The page did not return to the camera.

**Cause.** An ended page has no subscription, and followed only a higher version in the catalogue. During the clip, `StreamFollower` reported
`withdrawn` without looking at the name.

**Fix.** If the catalogue lists a lower version as running, an ended page subscribes at its own version's end. On `withdrawn` it deletes its copies
and opens the name. The catalogue alone cannot decide, since it may be 15 s old. `StreamFollower` treats a withdrawn clip like a withdrawn feed.

**Wrong guess.** Asking once for each catalogue tag failed: a revocation restores the earlier catalogue, and with it the tag.

**Test.** `tests/cases/gateway/page_stays_on_revoked_clip.py` and `tests/gateway/playout/viewer_events_test.cpp`.
