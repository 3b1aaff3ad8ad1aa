# One scheduler for the last hop

**Problem.** Seven places limited a browser's layers: `SegmentPusher` by its link's rate, by its buffer, and by cancelling a transfer;
`ViewerScheduler` by the controller's ceiling, by a second buffer rule, and by the radio's spare bytes; and `PlayoutService` by what the mesh
supplies. They passed their results on by overwriting fields of one request, so `max_layer_count` had three meanings. Thinning, a delay for
each viewer and parts would each have had to change all of them.

**Decision.** `cell::LastHopScheduler` owns the request limiter and the response queue, and asks `Cell` for admission. A `PlayerRequest` now
holds only limits and measurements, and is never modified. Four pure functions in `cell/layer_rules.hpp` make every decision on layers, and
the result is a `LayerPlan`. `TransferMonitor` took the acknowledgements, the link's rate and the moves out of `SegmentPusher`.
`ViewerScheduler` is gone, and `PlayoutService` only supplies segments.

| later work | where it goes |
| --- | --- |
| a delay for each viewer | the request's `PlayoutTarget`, which the rules and the queue already read for each response |
| playback rates, a start within a segment | `PlayoutCursor::record_delivery()`, which alone advances the buffer |
| thinning | a further `Admission`, and a field of `LayerPlan`; the queue already takes each response's least size |
| parts | the `SegmentSource` delivers parts, and `count_sendable_layers()` runs for each |
| room for roaming viewers | `Cell::admit_browser()` |

**Check.** The event histories are byte-identical to those before the change in the 16 runs of [playout-cursor.md](playout-cursor.md).

**The pause.** The scheduler first still wrote the radio's pause state. It now gives `Cell` the slack, and `FaceScheduler` reads the lateness every 100 ms with its other triggers. Browsers lose nothing by that
delay, because a slack below 1 s already leaves no spare bytes for their enhancement layers. On front-row and main-stage, seeds 21 to 23, every session is unchanged. On overfull-poles, seeds 21 and 22, good sessions go from 0.463 and 0.464 to 0.462 and 0.464.

**Not removed: `SharedFetch`.** It still merges the players' requests for a segment in front of the forwarder's pending table, but it decides nothing. Some table must hold the prefetches. I expected a fetch for each
player to ask the backbone again for refused layers, but that was wrong on these sites (seeds 21 to 23):

| | narrow-channels x 0.35, shared | a fetch for each player | front-row x 0.3, shared | a fetch for each player |
| --- | --- | --- | --- | --- |
| good sessions | 0.987, 0.968, 0.989 | 0.993, 0.973, 0.988 | 1.000, 0.998, 0.998 | 1.000, 0.998, 1.000 |
| kbps | 552, 480, 524 | 521, 467, 553 | 1,011, 1,129, 1,067 | 998, 1,124, 1,123 |
| backbone requests, s | 8.3 to 8.6 | 8.3 to 8.4 | 1.2 | 1.2 |
| peak of the pending table, kB | 48 | 65 | 10 | 63 |

So its list of waiters can probably go. Before that, measure a real pole's CPU, and its pending table with 800 pages.
