# Overhearing on the backbone

**Problem.** Each pole got its own unicast copy of every feed, and the backbone set the picture: festival-full played 573 kbps, and 1,420 with an unlimited backbone.
A packet-level prototype carried twice as much when neighbours kept what they overheard.

**Method.** *Mini* is festival-full on 13 by 13 poles, with 30% of the audience, no idle phones, taps from 10 to 22 s and 60 s in all; it takes two CPU-minutes. All its runs are of seed 1.
Equivalent builds differ by about 70 kbps, because whichever feed gets a layer first keeps it. *Efficiency* is steadier: thousands of packets of complete layers that poles received, for each second of backbone airtime.

## Structure

The plan was a second `GroupMedium`. It was not built. A `GroupDelivery` paces a fixed redundancy over a time span for receivers that it does not know. Here the sender knows each child, the radio retries for the addressee,
and a whole subtree waits for each burst. So each child keeps its `UnicastDelivery`, and the symbols sent to one are credited to the others. Priorities, deadlines, pauses and ceilings then apply unchanged, a child
that cannot capture needs no second path, and custody's three requests share a transmission too. The code, the decoder and the verification are those of the broadcasts.

| question | chosen | why not the other |
| --- | --- | --- |
| The manifest | Sent to each listener, after the base layer | Capturing it would save 3% of the airtime. But its age needs a credential, and it tells a listener that missed the whole aggregate when to ask |
| A status for a repair request | None, if the symbols can go at once | It costs as much as the repair |
| Layers in a repair request | At most the known ceiling | The parent's entry may be gone, and it would ask upstream again for the rest |
| Who can capture | A pole that has captured any frame, until it misses 5 s of shared transmissions | The first version needed a symbol within 10 s, so nobody was a listener when a crowd arrived |
| The filter | All symbols | One prefix for each requested feed passed a third fewer frames, but nothing for new viewers; see below. One for each segment would be recompiled 8 to 16 times a second |
| Larger blocks | Not changed | An index packet holds 40 digests, so the stored format sets the size |
| Staggered cameras | Not built | 2% in the prototype, and cameras would need a common clock |

## What each step gained

| mini | kbps | backbone airtime, s | of which base layers |
| --- | --- | --- | --- |
| unicast | 627 | 233 | 78 |
| uncoded overhearing, charged once | 702 | 203 | 57 |
| with coded repair, 30% of it unasked for relays | 800 | 225 | 59 |
| with trees that prefer parents with listeners | 844 | 200 | 52 |
| with a short delay after the first drop, and unrequested symbols | 1,122 (988 to 1,105 in the neutral variants below) | 232 | 48 |

**The delay after a drop was worth as much as overhearing itself.** With the first four rows, the whole site played only 691 kbps against 566 in a run of 70 s, and was still climbing at its end.
I suspected the price and lowered it, with no effect. Counting the reasons showed that pauses caused nine in ten drops, all while the crowd arrived, and each then kept its layer away for 15 to 30 s.
In 70 s of mini, a delay of 6 s in place of 15 gave 996 kbps against 873, with the same plateau and the same number of drops. Only a flow's first drop by pauses has the short delay, so a real overload is still probed slowly.

| tried on mini | result |
| --- | --- |
| a price 0.4 times as high; 2.3 times | 788 against 844; 888 against 1,122 |
| half the margins for a new layer | 919 against 873, but 8 herd swings in place of none |
| and later drops by pauses, and a short delay | 792, with 12 swings |
| enhancement layers coded from their first symbol | efficiency 26.5 against 25.9, for 42% more CPU in the simulator |
| all enhancement layers sent together | 26.0 |
| no unasked repair of relays' enhancement layers, and leaves wait 450 ms | 26.2 |
| clips are overheard too | 26.1 |
| a steeper or a flatter discount in the trees, and less hysteresis | 25.5 and 26.4; 43% of a tree's poles transmit in all of them, against 38% in the prototype |

None of these was kept. The prototype's efficiency is 33, with no manifests, clips or custody and with cheaper requests. Here requests, statuses, manifests and control take 18% of the airtime.

## Symbols that nobody had requested

A new branch fetches two or three old segments by itself, although its pole has usually just overheard them. Poles now keep those base-layer symbols, and list what is missing in the first request.
On a shortened arrival-burst, good sessions went from 0.60 and 0.58 to 0.64 and 0.72 (seeds 1 and 2). After a restart of all poles, `recovery_s` went from over 39 s, the rest of the run, to 26 s.
It costs about half as many captured frames again, since the filter cannot select base layers: a symbol's layer follows its segment number, and a frame has no byte to spare.

## Result

4759d74b and 90cb95b5 ran alternately on one idle host, on the new seeds 7101 to 7103. The second also has other changes of that time, so its runs with `--strategy ridgecast-capture` show what overhearing itself gives.

| scenario | before | without overhearing | with it |
| --- | --- | --- | --- |
| festival-full, kbps | 576, 577, 591 | 633, 687, 629 | 778, 781, 819 |
| its worst feed | 433, 341, 436 | 480, 518, 500 | 709, 730, 626 |
| its good sessions | 0.9960, 0.9978, 0.9966 | 0.9965, 0.9988, 0.9978 | 0.9964, 0.9990, 0.9980 |
| its backbone airtime, s | 991, 1,023, 981 | 1,075, 1,112, 1,103 | 1,009, 1,070, 982 |
| its `redundant_reply_ratio` | 0.003, 0.002, 0.003 | 0.003 | 0.053, 0.055, 0.048 |
| the same with `capture_ratio = 0.75`, kbps | | | 746, 792, 757, with 1, 6 and 0 herd swings |
| festival-1000, kbps | 1,937, 1,850, 1,932 | | 2,110, 2,035, 2,118 |
| peak-faults, good sessions | 0.998, 0.996, 1.000 | | 0.995, 0.998, 0.997 |
| arrival-burst, good sessions | 0.59, 0.65, 0.50 | 0.57, 0.64, 0.61 | 0.76, 0.79, 0.75 |
| its `recovery_s` | 105, 61, 68 | 105, 48, 87 | 17, 14, 17 |
| overloaded-backbone, good sessions | 0.63, 0.67, 0.67 | 0.62, 0.66, 0.62 | 0.81, 0.79, 0.79 |
| of those admitted | 0.85, 0.89, 0.89 | 0.85, 0.90, 0.86 | 0.97, 0.97, 0.94 |
| many-cameras, good sessions | | | 0.975, 0.985, 0.985 |
| restart-under-load, `recovery_s` | | | 37, 58, 34, with 35, 255 and 29 violations |

On peak-faults, seeds 21 and 22, one build had 0.971 and 0.994 good sessions with overhearing, and 0.969 and 0.995 without. So deaths cost no more for it.

**The target of 950 kbps is missed.** The viewers get 1.35 times the video for each second of airtime, not twice. What stands in the way:

- **The crowds' access radios.** On seed 11, the main stage's crowd plays the main feed at 383 kbps and walkers at 1,267. In six of ten samples of a browser's flow, its own radio withheld the next layer.
- **The first 20 s.** The site plays 370 to 780 kbps while its crowd arrives, then 1,010, and 870 once the crowds have gathered.
- **The margin for a new layer.** A layer that is not yet supplied is charged about eight times the price at each hop, which exhausts a subtree's bids at a median busy ratio of 0.53. Smaller margins made crowds swing.
- **Frames that are not shared.** Requests, statuses, manifests and control take 16% of the airtime, and clips and custody about a sixth of the symbols.
- **Redundant symbols.** One in twenty reaches an addressee that has already completed its block from other senders. Its siblings may still need it.

[layer-allocation.md](layer-allocation.md) continues this.
