# Signed parts

## Problem

A live picture waits up to 2 s for its segment to end before any pole can have it. A prototype with shorter segments in place of parts measured a median delay of 2.8 s with parts of 1 s and 2.0 s with
parts of 0.5 s on festival-1000, against 4.0 s. It also showed the price: at 0.5 s, 58% more backbone airtime, and main-stage fell to 0.167 good sessions unless links batched the parts.
The 2 s segment must stay the unit of naming, caching, custody, HLS and storage, and the forwarder should have to learn as little as possible.

**State.** The source side exists and is off: nothing carries a part beyond its camera's node, so no delay has been measured.

## Options

| option | what the forwarder needs | verdict |
| --- | --- | --- |
| Parts are prefixes of the segment's packets | nothing new on the air | impossible: chunk boundaries depend on a layer's final size |
| A new object with inline chunk digests | a second kind of pending entry, block, request and repair, also for overhearing | saves one index packet for each layer and part, for a second copy of the most delicate code |
| Parts take reserved segment numbers of the feed | nothing | a released node would take a part for a segment, and the live edge would jump |
| `<versioned name>/32=part/...` | a new name parser | `verify_manifest()` of the feed accepts any manifest below the versioned name |
| **Parts are the segments of a derived stream** | to resolve that stream's id, and a segment period for each stream | chosen |

## Design

Part *i* of segment *n* is segment *c* × *n* + *i* of `<name>/32=parts<c>/v=<version>`. `derive_part_stream()` makes that stream from the feed's record, so there is no new record, and a
revocation or withdrawal of the feed covers it. `package_segment()`, `verify_manifest()` and `verify_layer()` are unchanged, so every hop would verify a part as it does a segment. Content names have
only generic components, so no feed can have that name, and a released node does not parse it.

- **A segment cannot contradict its parts.** `PartWriter` builds the segment by joining them. It never signs a name twice, and a camera that restarts begins a new version.
- **A pole with the parts needs only the manifest.** `rebuild_segment()` joins them, recreates the publisher's packets and verifies those against the segment's manifest. The cache, custody and HLS then get
  an ordinary segment, and the parts can be dropped.
- **Batching is a choice of stream.** A link under load requests the stream with fewer parts, or the feed itself. A relay that has the finer stream can rebuild the coarser one. No pole signs anything.
- **Layers can fall at any part, and rise only at part 0**, which has the key picture.
- **Parts are not thinned.** A pole that thins is full, and so sends whole segments.
- **The encoder restarts a segment only during its first part.** If dense footage begins later, the base layer exceeds its rate for the rest of that segment: up to 648 kbps under a strobe, by the table in
  [base-layer-size.md](base-layer-size.md). A change of size on an inter frame would remove that.

The checker has `part_published` and `part_received`. It verifies each part's digests and name, requires all earlier parts with at least the layers played, and needs no `segment_published`.

## Cost

Packets and bytes for each segment, manifests included, on 8 s of `cockatoo` as a feed. Requests and link headers are not counted.

| parts | base layer | four layers | the first part's share of the base layer |
| --- | --- | --- | --- |
| 1 | 43.0, 58,764 | 567, 795,225 | |
| 2 | 45.0, 59,471 | 576, 800,696 | 0.58 |
| 4 | 50.2, 60,250 | 585, 801,929 | 0.32 |

So the format adds 0.8% to 2.5% of bytes at four parts, and inline digests could save little. The prototype's 58% must come mostly from requests and short aggregates, which no format changes.

## What remains, in order

1. `Forwarder::find_served_stream()` resolves the id of a part stream. The directory can index both derived ids of each running feed.
2. The forwarder's uses of `kSegmentDuration` for the live edge and for rates (`stream_table.cpp`, `segment_rate.cpp`) take the stream's period. A part stream and its feed count as one demand.
3. A pole rebuilds each segment from its parts, and evicts parts after a few seconds.
4. `publish --live` sets `TranscodeOptions::part_count`, and the control protocol passes each part to a `PartWriter`.
5. The gateway builds one fMP4 fragment for each part, and the pusher and both pages work in parts.
6. Each link chooses 4, 2 or 1 by its load. Measure that against whole segments, with overhearing, and set the default.
