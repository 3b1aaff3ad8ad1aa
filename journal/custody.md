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

## Fewer messages under a backlog

On `scenarios/margin/hidden-flow`, offers, receipts and their hop acknowledgements collided with base layers.

| change, cumulative | delivered unicast routing frames | MB sent |
| --- | --- | --- |
| none | 8,316 | 10.2 |
| no certificate in receipts, fewer probes, later confirmations, hop retries scaled to the link | 6,206 | 3.4 |
| a backlogged feed shares offers; measured together with a new backbone sender | 2,871 | 0.75 |
