# Custody: one offer and receipt protocol for hand-over and restoration

## Problem

Three poles must hold each segment, and replace a lost copy after the publisher has gone. A pole holds up
to 40,000 segments, so anything periodic for each segment is too expensive.

## Decisions

- **A custodian is a publisher that never finishes.** Both keep a ledger and offer what has too few
  copies. A separate placement message was rejected, because it fails when the publisher dies just before
  sending it.
- **Liveness for each pole, not each segment.** A random disk identifier in every receipt reveals a wipe
  with one probe.
- **The lowest identifier restores.** Otherwise both survivors make a copy.
- **Poles pull.** Custody then shares the playback path's verification, repair and scheduler.
- **60 s before a pole counts as lost.** A shorter time would make a rolling restart copy whole stores.
- **A pole with a low battery still accepts from publishers.** At night every battery may be low.

## What went wrong

| guess | what happened | change |
| --- | --- | --- |
| The index is enough to answer a holder search. | Two custodians with bit rot answered first and hid the intact third: `no_route`. | A pole verifies its copy before it answers. |
| A silent pole's partial receipts can be forgotten. | A publisher that was cut off reported fewer acknowledged base layers than it had seen. | They are kept, and those poles are preferred when they return. |
| A withdrawal erases all unpinned segments. | Those pinned by a sync in flight stayed on disk. | They are marked, and erased when unpinned. |
| Offering the whole window every 0.5 s is cheap. | With a standing backlog, datagrams took 5% of the channel on the slow backbones. | Confirmed offers repeat every 8 s, and middle layers share receipts. All unicast routing traffic on `layer-herding` is now 1.9%. |
| Twelve streams a round are enough. | At 40 clips a second, `custody_ack_ratio.base` was 0.18. | Each finished stream admits another: 0.39, measured together with the cheaper reconciliation. About 30 clips a second is still the limit; the festival needs 0.04. |

## On separate machines

One publisher and six poles, each a one-core virtual machine with its own disk, were joined by UDP tunnels
at MTU 1500 and 20 Mbit/s, each node to those up to two positions away. Every node lost 10% of the packets
that it sent, reordered 2% and duplicated 1%; disks were capped at 400 operations and 15 MiB a second.
Replacement machines had none of these impairments. The publisher ran `ridgecast publish` on real video
throughout: one live feed, and one clip after another. A power loss dropped all unsynced writes. The build
was that of the commit "Benchmark a pole's start with a full store" or shortly after, before offers backed off.

1. For 5 minutes, at random: 13 partitions, 5 power losses of one pole, 4 of all poles at once, and 1 of
   the publisher.
2. The nearest pole was destroyed with its disk, and replaced by an empty one a minute later.
3. Three minutes after that, still publishing, all seven machines lost power. The second and third poles
   were destroyed with their disks. The publisher stayed off, so none of the three nearest poles' original
   disks remained.
4. A new pole with an empty disk fetched every clip for which `publish` had exited 0, and each feed up to
   the last moment at which its status showed all segments acknowledged. It compared each layer with the
   SHA-256 taken at the encoder.

All 1,888 layers matched: 83 clips, and 306 segments of two feeds. This was one run. After step 1 the poles
held an estimated 3.6 copies of each segment, because a pole that was silent for 2.5 s is replaced but keeps
what it has.

The test was repeated with the build of "Keep links that lose most frames from blocking good ones", on the same
layout and impairments. In 3 minutes: 4 partitions, 3 power losses of one pole, 2 of all poles and 1 of the
publisher. The nearest pole was then destroyed and not replaced. 230 s later, still publishing, all machines lost
power and the next two poles were destroyed. A new pole fetched all 1,833 acknowledged layers intact: 119 clips,
and 221 segments of two feeds.

A third run, on ff41b8a, is in `docs/design/custody.md`. Its first comparison lacked 8 layers, because `get` discards its output when
a later, unacknowledged segment is incomplete. A `get` of only the acknowledged part returned them intact.

## Fewer messages under a backlog

On `scenarios/margin/hidden-flow`, offers, receipts and their hop acknowledgements collided with base layers.

| change, cumulative | delivered unicast routing frames | MB sent |
| --- | --- | --- |
| none | 8,316 | 10.2 |
| no certificate in receipts, fewer probes, later confirmations, hop retries scaled to the link | 6,206 | 3.4 |
| a backlogged feed shares offers; measured together with a new backbone sender | 2,871 | 0.75 |

## Batching, pacing and backoff

On backbones of 2 to 6 Mbit/s, offers and receipts took up to 9 s of 120, and grew as the channel congested: each was
repeated after a fixed 0.7 s, and each receipt covered one stream. The sites are those of `promise-check.md`
(crossing at 4 Mbit/s, shared chain at 5) and `scenarios/margin/chain`. Means of seeds 1-27:

| version | unicast routing airtime, s | runs with no stall | `startup_s.p99` | stall ratio, crossing |
| --- | --- | --- | --- | --- |
| before | 5.8 / 6.5 / 0.95 | 37 / 37 / 89% | 1.3 / 1.4 / 2.1 | 0.354 |
| shared messages, backoff, offers at most 1.4 s apart | 3.5 / 4.3 / 0.90 | 59 / 48 / 74% | 0.9 / 1.3 / 2.1 | 0.170 |
| the same, 4 s apart | 1.2 / 1.7 / 0.45 | 74 / 7 / 63% | 1.9 / 3.2 / 2.9 | 0.001 |
| and offers name a feed's upcoming segments (kept) | 1.5 / 2.1 / 0.49 | 78 / 89 / 85% | 0.7 / 0.8 / 2.1 | 0.001 |

The wrong guess was that nobody depends on when a custodian fetches. Startup and stalls got worse with late
fetches, probably because prompt ones leave the live edge in the first poles' caches, while late ones come in pairs
and compete with a viewer's first segments. A standing request for the next segment was not built: it would reach
the path before the viewers' requests, and pin them to the shortest path instead of the stream's tree.

On a saturated chain at 2 Mbit/s, three exchanges in a row were lost in four of six runs, and a healthy pole was replaced. A pole
on a slow route now has six intervals. Over 18 seeds, runs with a stall went from 1 to 0, and `custody_ack_ratio.base` from 0.84 to 0.82.

### A sustained import

A 50 s run at 40 clips a second looked solved, but the full benchmark was not. The publisher's transfer share carries
fewer enhancement layers than that, so thousands of clips stay unfinished.

| change, cumulative | worst 20 s of control airtime | `custody_ack_ratio.base` |
| --- | --- | --- |
| shared messages, and the directory's batching (one seed) | 3.6% | 0.84 |
| a separate rotation for base layers; at most 384 copies outstanding (one seed) | 3.2% | 1.0 |
| datagrams filled by size, not 32 items (three seeds) | 3.0-3.4% | 1.0 |
| 12 ms of interval for each item (six seeds) | 2.8-3.9% | 1.0 |

The last two cut unicast routing airtime from 2.4 to 1.8 s, nearly all by the second. The peaks were the directory's.

## Audit failures on lossy and saturated sites

The earlier diagnosis was that requests chose the wrong custodian. Traces of the failed audit fetches showed mostly
something else: a fetch searched once for each layer, and after each layer idled for 2.7 s until its next poll.
Four layers hardly fitted in 10 s on an idle channel. Site 549 of `bench/fault_sweep.py`, with other seeds:

| change, cumulative | failed runs | audit retries in a run |
| --- | --- | --- |
| none | 9 of 45 | 4.2 |
| answers carry the layer count; the next search starts at once; a degraded holder is used while the search goes on | 2 of 54 | 0.7 |
| the four changes below, measured together | 2 of 450, and 0 of 500 on the next build | 0.2 |
| heavy loss costs x128; a down neighbour that is heard is not lossy; a search while the publisher's route is lossy | 0 of 600 | 0.2 |

- Custody's own base layers cut a pole's transfer share to 0.004 with no viewer in range.
- The pause after a batch was fixed by the share at that moment, and blocked one pole for at least 8 s after the share had recovered.
- A pole that lost a neighbour's hellos to hidden terminals sent it everything last, although that direction was good.
- Poles went on through a queue of fetches from a node that they could hardly reach.

The last row cannot be told from the one before by its rate. Each of its changes removes a cause that was traced in a failed run:
three good links with outages cost more than one with 88% loss; two good neighbours stayed down for 30 s, because a flood
left no room for their probes; and a fetch stayed with a publisher behind lossy links.

Treating no down neighbour as lossy (tried together with x128) was worse, with 5 failures in 300: in three of them, links with 88% loss still had
ordinary costs.

Of 8,000 fresh sweep seeds, only 11925 failed. Seven of its 13 poles flood their neighbours, and half of all frames of that flood
were our own replies, which go ahead of video:

| change, cumulative | failed runs of that site |
| --- | --- |
| none | 6 of 18 |
| a pole gets 2 replies a second for missing names, not 10; unknown streams cause 4 queries a second, not 40 | 3 of 36 |
| refusals of unknown streams are limited for each face (not kept) | 1 of 108 |
| instead, the phones' refusal budget covers those and Nacks on the backbone radio | 0 of 72 |

In the slow fetches that were traced, a base layer took 2.5 s over one hop, so that path had no spare capacity.

Site 549 then still failed 1 of 100 fresh seeds, twice. The traced failures came from merging requests that name different holders:

- A relay asked a custodian of three layers for the four that another demand wanted elsewhere. It refused, and the relay
  went on refusing every request for that custodian. Only demands for the chosen custodian now set the layer count.
- The higher identifier wins a merge, so that requests cannot wait for each other in a cycle. A custody transfer over an 88% link thus
  captured a fetch from a good neighbour. Ranking by cost would allow cycles, so the lossy transfer is refused instead.

With both, on fresh seeds, site 549 passed 200 of 200 runs, site 1108 100 of 100 and site 11925 50 of 50. So did 600 fresh sites.

On seeds 5,001 to 5,400 of the sweep, audit retries fell from 58 to 1. The mean `custody_ack_ratio.base` of those sites,
most of which have faults, fell from 0.931 to 0.925, probably because backoff delays the first offer after an outage.
