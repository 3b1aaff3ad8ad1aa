# `publish` exited with 0 before any pole had a renewal or a feed's final revision

**Found by** a model that tested the core at 1cc9473, as three bugs.

**Symptom.** The publisher's link was down for a few seconds, or the poles' disks were full, and the publisher left after status 0. A renewed clip then expired at the end of its first period, and a finished feed never got a length.

**Cause.** "Safe to leave" rested on receipts, which name no revision. A pole needs a stream's record to take its first segment, but acknowledges further ones, or the same again, under any revision.

**Fix.** `RevisionTracker` asks the nearest poles for each final revision above 0. A pole confirms it once its directory has synced it. The publication is not safe until three poles have done so, or all that have a route.
A mark on the disk keeps that state across a restart. A revision whose key has expired is exempt, since poles refuse it.

**Rejected.** A revision in each offer and receipt would lengthen all of them for an event that occurs once for each feed. A neighbour's summary shows only one pole, and no sync.

**Cost.** Three signed datagrams each way, and a sync on each of those poles; at least 0.1 s before such a publication is safe. None was measured.

**Tests.** `LateRecordTest`. The finder's scripts need twelve publishers at once and outages of a few seconds, so CI does not run them.

With the fix disabled, its part of `LateRecordTest` failed.
