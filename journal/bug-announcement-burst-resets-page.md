# A burst of announcements reset a page's connection

**Found by** a model that ran the case scripts on a busy host. `gateway/many_announcements_reach_no_page` failed in 4 of 13 runs, and the pole counted `gateway_websocket_queue_full`.

**Cause.** Each change queues the whole list, of up to 64 kB. If the client read slowly, or the pole had deferred its writes, outdated lists filled the WebSocket's queue of 256 kB, which resets the connection.
A real page then reconnects, and loses the segment in transit.

**Fix.** A list replaces the one that is still waiting in the queue, so at most two are queued.

**Test.** `ServerTest.ASnapshotReplacesOnlyAWaitingSnapshot` fails without the replacement. The unchanged case passed 10 of 10 runs under the same load.
A copy whose page reads nothing for 14 s failed 2 of 2 runs before the fix, and passed 2 of 2 after it.

**Cost.** A slow page may never show an announcement that was cleared before its list could be sent. No message format changed.
