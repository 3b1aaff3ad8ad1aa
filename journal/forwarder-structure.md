# One recovery policy for each face, and one group delivery

**Problem.** `UpstreamRequester` and `RequestTimer` ran the poles' and the phones' protocols through the same functions, with a role flag in about 25 conditions.
`UpstreamRequest` had 37 public fields, which selectors, timers, the ingress schedule and the face scheduler all read or wrote. A change to a pole's retries could not be read
without the phones', and overhearing would have added a third protocol to the same functions. `BroadcastQueue` mixed the order of coded blocks with what is particular to
broadcasts: notices, DTIM beacons and redundancy.

## The result

| before | after | written by |
| --- | --- | --- |
| 13 fields about targets, searches and nearby copies | `TargetSelection` | the selectors; the requester records a refused target and a copy's ceiling |
| 13 fields about replies, progress and corrupt frames | `RecoveryState`, with private fields and named events | the face's `RecoveryPolicy` |
| the rest, but for two that belong to the entry | `UpstreamRequest`, with 9 fields: what was asked of whom, and what it grants | `UpstreamRequester` |
| role flags in timers and loss detection | `BackboneRecovery` and `PhoneRecovery` | |
| role flags in admission and refusals | the two `RefusalPolicy` classes | |
| `BroadcastDelivery`, `BroadcastQueue` | `GroupDelivery`, `GroupQueue`, and `BroadcastMedium` behind `GroupMedium` | |

The role is now read once, in `create_upstream_requester()`.

Overhearing needs a second `GroupMedium`, which addresses one child, sends whole aggregates and counts no redundancy, and a `RecoveryPolicy` whose `on_reception()` also takes
progress from other senders. It gets the sender for that reason. Admission on the backbone belongs in the poles' `RefusalPolicy`.

## Options

| option | why not |
| --- | --- |
| A polymorphic state object on the heap for each request, as in NFD | Of the 13 fields, one is used by a single role. Five must survive a change of neighbour, and so of face |
| A third policy for tunnels | They differ only in two samples of the round-trip time |
| Refusals in the per-face policy | A phone's wait after a refusal applies before a neighbour, and so a face, is chosen |
| Listening to a group only in `PhoneRecovery` | A wrong guess: poles with one radio join broadcasts too. It is in the base class, where overhearing needs it |

## Proof

The event history, the airtime table, the counters and the sessions are byte-identical before and after in 16 runs: smoke (browsers, nodes, `ndn`, `cdn`), single-radio,
jammed-bridge and peak-faults with both clients, front-row and replay-storm with nodes, carried-copies, slow-backbone, two-fields and jammed-landing. The larger ones had 10 to 50% of their audience.

Three things that look free were not:

- The first attempt started a broadcast's notice timer before the face's poll timer. Both fire at the same instant, and three of the runs diverged.
- `Face::get_channel()` takes a sample when it is called. `PhoneRecovery` no longer needs the channel for a broadcast's timeout, but keeps the call.
- The sizes of `PendingEntry` and of a group delivery count against the pending table's cap, so both were kept.

## Left

`Forwarder` still asks for the role when it builds its parts and in a few handlers, and `UnicastQueue` and `RequestPipeline` ask whether a receiver is a phone.
`BroadcastMedium` is the only medium, so the interface has not met a second one.
