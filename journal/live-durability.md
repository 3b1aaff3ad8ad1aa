# How `publish --live` keeps each segment exactly once

A live segment goes on air before it is synced, so a reply from the daemon proves nothing about its disk. Testers showed lost, repeated and
misattributed segments, all with exit 0.

| Option | Result, by reasoning; only the last was built |
| --- | --- |
| Reply after the sync | A stalled disk takes the feed off the air. |
| Keep segments until custody | A camera out of range holds 20 minutes in memory, although its disk has them. |
| After a reconnection, ask which segments exist and send the rest as a new version | Poles may have taken an unsynced segment from the cache, or only its base layer. A camera out of range cannot ask them, so it must risk a loss or a repetition. A hole in the middle cannot be filled in order. |
| Resend to the same version and number | Chosen. Packaging and Ed25519 are deterministic, so a resent segment is the same packets, and it does not matter who already has it. |

The protocol:

1. `select_version` tells the client the version of its next segment, also when the daemon starts one because another camera hid the feed.
2. The client keeps a segment until `durable_count` passes it: it is synced together with its publication, or in custody.
3. After a reconnection the client checks for a withdrawal, starts the next version, and then calls `finish_interrupted_feed` with the count that it sent.
   In the other order viewers would see the feed end. If a length is already signed, that holds, and the segment beyond it moves to the next version.
4. It resends `missing_segments`, at most 16 a second. The same step repairs a full disk with no restart.
5. It exits 1 if a missing segment is no longer in memory and was never reported in custody.

Costs: two more control calls for each segment, one of which lists the node's publications; one segment of memory as a rule, and up to 20 minutes (450 MB)
while the disk is full or stalled and no pole is in range. An interrupted version now gets its signed end at once, also with `--key`.

A resent segment has other packets if the daemon restarted with another MTU. That was not tested; it concerns only a segment of which poles hold a part.
