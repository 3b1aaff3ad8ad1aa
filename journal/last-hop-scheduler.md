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
