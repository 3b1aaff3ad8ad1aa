# Key expiry stops new publications only

## Problem

A version was `untrusted` once site time passed the end of its key. A camera with a one-day key therefore took the first day's recording
off the air at the next `set-time`, and `export --all` exited with 0 without a replay that the crew had cut from it.

## When is a record in time?

| option | result |
| --- | --- |
| `published_at` | Signed by the holder of the expired key. Rejected. |
| `set-time` lists the records that it keeps, as `revoke` does | One record for each 64 clips at every expiry, and it misses what the operator's node has not heard. Not built. |
| refuse at admission only | Exact on connected poles, but a pole that was off during `set-time` accepts anything and spreads it. |
| compare the record's age with that of the site time that ended the key | Independent of the order of arrival, but ages agree only to a second or two. |

The last two are combined: a node refuses an expired key's records unless a pole sends them, and the ages decide for those, with a margin
of 3 s. Only the latest site time used to be kept, which would have moved the expiry at each `set-time`; now all are, until a
correction backwards undoes them.

Comparing ages made a hidden assumption matter. A pole that was off has old ages for its own records and a true age for the site time
that it has just pulled, so all its video looks late. A catch-up now ends only after the ages have been copied.

## Where does a running feed end?

The first plan was to accept one late final revision from the camera. It fails in the common case: the camera's node uses the same key, so
the poles drop it as a neighbour at the expiry. It would also let an expired key shorten its recording.

The schedule alone gives a count that is off by one near a segment boundary, and too high by any amount if the camera had died. Too low
loses acknowledged video, and too high makes players and `export` wait for segments that never existed. So the schedule gives only an
upper bound, and a *feed end* record from a valid key gives the exact count. `set-time` takes it from an inventory, and the camera's daemon from its writer.
The highest count wins, so neither a race nor another key can shorten the feed.

## What `export` counts as missing

Listing every version of a revoked key would make the archive incomplete after any theft, until the operator erases the thief's uploads. Listing none
gives status 0 after a plain `revoke` has hidden a whole stage. A revocation that keeps something has a cutoff that the operator chose, so
what came after it is not missing; everything else that is in custody is.
