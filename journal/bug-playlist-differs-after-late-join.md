# Two poles numbered a live playlist differently after a late join

A model that tested the rebuilt timelines found it. A spare camera began 16 s before it came into range. The players' pole and its neighbour then gave its segments different numbers.

**Cause.** A pole with players joined the new version at its last three segments, under the next free numbers. Where it joined depended on the time of a request, which another pole cannot know.

**Fix.** Each version has an offset, the sequence number of its segment 0, which follows from the history alone. A pole with players uses it too:

- If the version has run for long, the playlist skips the numbers of its backlog, as if they had left the window.
- If the name returns to an earlier version after a revocation, that version keeps its offset. Its camera ran all along, so the numbers go on with no gap. One from before the URL's first version gets a negative offset.
- A version that the players missed between two requests counts too.

**Rejected.** Listing the whole backlog leaves a player that far behind for good. Raising a returning version's offset by three would list new segments at once, but a pole that never saw the revoked version could not agree.

**Cost.** After a late join, timestamps jump by the skipped segments. In one run hls.js, video.js and ffmpeg all played on within 2 s; [VLC did not](bug-vlc-freezes-after-backlog.md). After a return, the first new segment can take up to 4 s to appear. Three tests expected it at once, or used the old interface, and were changed.

**Remains.** A camera that has fallen over three segments behind its schedule, and then gets its name back, takes the next free numbers, since its players would otherwise freeze. Other poles cannot derive those.

**Tests.** `tests/cases/gateway/playlist_differs_after_late_join.py`, which failed before; `LivePlaylistsTest.GatewaysAgreeAfter*`.
