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
