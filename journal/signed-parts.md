# Signed parts

## Problem

A live picture waits up to 2 s for its segment to end before any pole can have it. A prototype with shorter segments in place of parts measured a median delay of 2.8 s with parts of 1 s and 2.0 s with
parts of 0.5 s on festival-1000, against 4.0 s. It also showed the price: at 0.5 s, 58% more backbone airtime, and main-stage fell to 0.167 good sessions unless links batched the parts.
The 2 s segment must stay the unit of naming, caching, custody, HLS and storage, and the forwarder should have to learn as little as possible.

**State.** Parts work from `publish --parts` to the shipped page, and lower the delay by 1 to 1.5 s on quiet poles. They are off by default; [the results](#results) say why.

## Options

| option | what the forwarder needs | verdict |
| --- | --- | --- |
| Parts are prefixes of the segment's packets | nothing new on the air | impossible: chunk boundaries depend on a layer's final size |
| A new object with inline chunk digests | a second kind of pending entry, block, request and repair, also for overhearing | saves one index packet for each layer and part, for a second copy of the most delicate code |
| Parts take reserved segment numbers of the feed | nothing | a released node would take a part for a segment, and the live edge would jump |
| `<versioned name>/32=part/...` | a new name parser | `verify_manifest()` of the feed accepts any manifest below the versioned name |
| **Parts are the segments of a derived stream** | to resolve that stream's id, and a segment period for each stream | chosen for the names and signatures |
| That stream has its own id in the forwarder too | a second tree, flow and ceiling for each feed, which must count as one demand | not built |
| **A part's key is the feed's id with a reserved segment number** | a few tests of that number; link protocol 9 keeps released nodes from seeing one | chosen |
| A request and a status for each part | nothing | not built: five times the requests |
| **The segment's request stands for its parts** | one flag; both ends create the parts' state themselves | chosen |

## Design

Part *i* of segment *n* is segment *c* × *n* + *i* of `<name>/32=parts<c>/v=<version>`. `package_part()` derives that stream from the feed's record, so there is no new record, and a
revocation or withdrawal of the feed covers it. `package_segment()`, `verify_manifest()` and `verify_layer()` are unchanged, so every hop verifies a part as it does a segment. Content names have
only generic components, so no feed can have that name, and a released node does not parse it.

- **A segment cannot contradict its parts.** `PartWriter` builds the segment by joining them. It never signs a name twice, and a camera that restarts begins a new version.
- **A pole with the parts needs only the manifest.** `PartRelay` joins them, recreates the publisher's packets and verifies those against the segment's manifest. The cache, custody and HLS then get
  an ordinary segment, and the parts are dropped after 4 s.
- **A link carries parts or whole segments.** A loaded hop cannot simply stop sending parts: its viewers need 30 s at 95% speed to gain 1.5 s. So it withdraws its *offer*, the pages lengthen their delay, and
  their poles then stop asking. A feed has one part count, so no link turns four parts into two.
- **The page counts in quarters**, so it can resume within a segment at a pole that has only the whole one.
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

## Results

c31089fd, seeds 1731 to 1733, with overhearing, on one idle 32-core host. Each cell has the worst good ratio, the mean kbps, the worst median delay and the worst switches a minute. No run violated a promise.

| | fixed 6.9 s | whole segments | parts of 1 s | parts of 0.5 s |
| --- | --- | --- | --- | --- |
| festival-1000 | 0.9986, 2,218, 7.0, 1.3 | 0.9986, 2,228, 4.7, 2.2 | 0.9986, 2,096, 3.8, 3.5 | 0.9993, 1,931, 3.6, 5.0 |
| festival-full | 0.9975, 889, 7.0, 1.3 | 0.9967, 892, 5.5, 1.7 | 0.9976, 788, 5.2, 2.7 | 0.9971, 711, 5.2, 3.0 |
| main-stage | 0.9980, 602, 7.0, 1.3 | 0.9965, 603, 5.7, 1.4 | 0.9977, 556, 5.6, 1.6 | 0.9965, 500, 5.6, 1.7 |
| peak-faults | 0.9944, 2,314, 7.0, 1.5 | 0.9907, 2,233, 4.9, 4.3 | 0.9879, 2,107, 3.8, 5.0 | 0.9907, 2,000, 3.5, 4.9 |

From the camera to Chromium over SRT and three real poles (`bench/camera_to_screen.py`, four cores of a busy host, one run each, no stall). The first tap is on a pole that has not measured the feed.

| median delay, s | first tap | last tap |
| --- | --- | --- |
| whole segments | 4.41 | 3.90 |
| parts of 1 s | 3.37 | 2.97 |
| parts of 0.5 s | 3.02 | 2.38 |
| the same with the WebAssembly decoder | 2.94 | 2.45 |

**Whole segments stay the default.** Parts of 1 s are the better count for a festival. They keep 95% of festival-1000's picture, but only 89% of festival-full's, for 0.3 s. They lose 0.0065, 0.0055 and 0.0055 of peak-faults'
good sessions against the fixed delay, where the limit is 0.005 and whole segments already lose 0.003 to 0.004. They also exceed 2.5 switches a minute. Parts of 0.5 s suit a small or idle site.

**What stands in the way of 2.0 s and 3.0 s.**

- On the idle site, 2.38 s is 0.5 s of capture, the 1.5 s that every page keeps for a change of pole, and about 0.4 s of SRT, encoding and display. Only a shorter reserve for roaming gives 2.0 s.
- On festival-1000 the delay follows the tail of the enhancement layers. With four parts, the top layer reached a pole after 0.33 s at the median and 1.2 s at the 97th percentile; whole segments took 1.1 and 1.8 s.
  One late part costs the rest of its segment, so the slowest of four counts, and that estimate was 2.05 s at the median against 1.57 s with two parts. So four parts gain only 0.2 s over two.
- Short aggregates. With four parts, base layers took 155 s of backbone airtime against 111 s, manifests 39 s against 11 s, and requests 36 s against 26 s (festival-1000, seed 1). The top layer paid for that.
- A hop withdraws its offer only when base layers take 30% of its channel. I guessed that value and did not tune it. festival-full and main-stage lose 8 to 20% of their picture, so it is too high, or measures the wrong thing:
  a few pages on quiet poles make the whole path carry parts, although the crowds cannot use them.

## What each step gained

festival-1000, seed 1, shortened. Single runs, which differ by several percent of the picture by chance.

| step | parts | kbps | delay | switches |
| --- | --- | --- | --- | --- |
| 150 s, first version (fixed delay: 1,938) | 2 | 1,814 | 3.92 | 4.9 |
| 100 s (fixed: 1,959): a late part lengthens the delay instead of lowering the ceiling, the burst is a part's, and the slowest part is the sample; these three were not measured separately, and the delay policy changed too | 2 | 1,885 | 3.63 | 4.6 |
| 62 s, parts up to an access load of 0.3 | 2 | 1,805 | 3.42 | 5.3 |
| that, and half the timeout for a layer that has not begun (not kept) | 2 | 1,776 | 3.51 | 4.1 |
| a quarter of that timeout (not kept) | 2 | 1,705 | 3.54 | 4.8 |
| instead, one repair symbol of the top layer for each listener (kept) | 2 | 1,935 | 3.35 | 3.8 |

A part's top layer fits one or two aggregates, so a listener can miss all of it and then waits about 0.7 s with no sign. Shorter timeouts cut that tail, but raised the requests' airtime from 18 s to 24 and 33 s.

**Faults on the way.** A part that did not count as a found segment kept its entry speculative, and the forwarder looped within one instant. A relay that had sent the manifest erased its entry before the last part's upper layers
arrived, and never rebuilt them. A part's repair request recomputed the stream's bids without the local viewers.

## Next

1. Offer parts only where their viewers outweigh the crowds behind the same links, for example by the bids, so that a full site costs nothing.
2. Let the camera join pairs of parts when its channel is busy. Keys and quarters already allow the count to change between segments.
3. Send a fallback for a slice. A page in parts has none, which may explain the loss on peak-faults.
4. Let listeners capture a part's manifest, which needs no age.
5. The simulated page stores no copy of a segment that came in parts, and is sent a whole segment where a real gateway sends only the remaining quarters.
