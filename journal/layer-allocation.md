# Which layers a busy mesh carries

**Problem.** With overhearing, festival-full played 779 kbps at a median backbone busy ratio near 0.5, and 1,425 with an unlimited backbone. The guess was that the controller left capacity unspent.

**Method.** *Short* is festival-full without its idle phones, with taps from 10 to 30 s, 70 or 80 s in all, and the adaptive delay. It takes five to eight CPU-minutes, and equivalent builds differ by about 30 kbps.
A throwaway trace printed each flow's ceiling and its cause every 2 s. [The time table](time-table.md#what-withholds-the-next-layer) has the result.

## The guess was wrong: the backbone was nearly full

Short, 80 s, seed 1, with every backbone ceiling forced:

| layers | median busy ratio | kbps | good sessions | airtime of requests, s | changes of parent |
| --- | --- | --- | --- | --- | --- |
| 2 | 0.32 | 619 | 0.9985 | 59 | 1,464 |
| the controller | 0.47 | 808 | 0.9974 | 66 | 1,819 |
| 3 | 0.65 | 485 | 0.9984 | 182 | 7,224 |
| 3, with almost no pauses | 0.66 | 529 | 0.9922 | 174 | |

At 0.65, a third of the viewers miss a layer that was granted, with or without pauses. So at most a fifth more airtime was there to take.

**The airtime went to the wrong layers.** A layer in use was free below a load of 0.65, which this mesh never reaches, so the first grants were final.
The main feed, with a third of the viewers, had its top layer nowhere. The five smallest feeds had it on 124 transmitters, for 249 viewers.

## Fourteen changes in one experiment

One run cannot show a gain of 20 kbps. So each of 96 runs of short (70 s, six seeds) had a random, balanced half of the changes, and a linear regression gave each one's own effect.
Only 55 runs count: the others exceeded a timeout that I had set too low. That lost one batch of 32, and nine runs that mostly had high loads, so a low price may look slightly better or worse than it is.

| change | kbps (±9) | worst feed (±18) | switches a minute (±0.12) | swings (±0.4) | bad sessions in 10,000 (±1.3) | kept |
| --- | --- | --- | --- | --- | --- | --- |
| none | 732 | 643 | 2.9 | 3.2 | 10 | |
| every viewer bids the same, in place of the square root of a feed's audience | +48 | -82 | +0.1 | -0.1 | +1 | yes |
| the charge follows the square root of the rate | +33 | -76 | 0 | +0.3 | 0 | yes |
| a layer in use pays 0.3 of a new one's charge | +23 | -89 | -0.4 | -1.1 | -1 | yes |
| a price 0.45 times as high, which takes 13% more airtime | +17 | +47 | +0.6 | +0.3 | +2 | yes |
| pauses drop layers only near a busy channel | -29 | +96 | -0.4 | -1.6 | +2 | yes |
| a camera's layers are 100 ms apart, not 250 | +18 | -9 | -0.3 | +0.4 | 0 | yes |
| a leaf asks for repair after 120 ms, not 250 | +17 | +33 | -0.3 | -0.1 | -1 | yes |
| a page starts with the layers that its pole has cached | +22 | -5 | 0 | +0.4 | +2 | no: see below |
| a waiting viewer's base layer has 1.2 s of slack before a pause, not 0.4 | +18 | -32 | -0.3 | -0.1 | +4 | no: good sessions come first |
| a settled browser needs 0.04 of spare radio, not 0.16 | +16 | +5 | +0.1 | +0.5 | +1 | no: not tried on full cells |
| three times the bids for clips | +15 | -80 | -0.2 | -0.5 | 0 | no |
| no pause at a recent busy ratio of 0.84 | +6 | +1 | -0.2 | -0.9 | +1 | no |
| no base-only segments for a new branch | -1 | +2 | -0.1 | +0.6 | 0 | no |
| a relay forwards after one block, not two | -40 | -33 | 0 | +0.1 | -2 | no |

The lower price and the square root are one rule in the code: the charge follows the geometric mean of the base rate and the layer's.
The mean gains at the cost of the least watched feed. The main job's number is the mean, and each viewer now counts the same.

Pauses used to drop nearly all layers while the crowd arrived: 95% of their time comes from new branches, on a channel that is a quarter busy. That reset was an accident that undid the first grants, which is why removing it costs picture by itself.

A start with cached layers was built. But a first segment has no buffer behind it, so on a slow link the rule that cancels late layers resets the page's connection, which a test showed. It needs an exception to that rule first.

| tried besides | result |
| --- | --- |
| a layer in use pays all of a new one's charge | festival-full 679 against 779; the main feed's third layer comes and goes every 30 s |
| it pays 0.5 at a fifth of the price; 0.7 at 0.3 of the price | 900 and 856 on short, against 883 to 950 with 0.3 |
| a relay forwards only whole layers | 899 against 883: noise |

One feed probing at a time was not built: a price that evicts has the same effect with no coordination. Joining a layer that is already sent was already charged only its repairs.

## Only where a layer is a small step

The first version applied to every dense mesh. One seed of each, before and after:

| | kbps | switches | swings |
| --- | --- | --- | --- |
| open-field, about 70 contenders | 962, 1,019 | 2.1, 4.0 | 3, 12 |
| slow-backbone, 72 Mbit/s | 835, 942 | 2.3, 3.0 | 4, 7 |
| single-radio | 561, 567 | 1.6, 3.5 | 0, 2 |
| layer-herding, nodes | 1,327, 1,930 | 1.1, 2.0 | 1, 2 |
| jammed-bridge, nodes, 117 Mbit/s | 889, 966 | 1.6, 2.3 | 1, 3; and 0.86 good sessions against 1 |

The price grows by a factor of e for about 0.12 of load, and up to eight senders relay a layer. By that estimate, a top layer moves it under 3 times at 400 Mbit/s, inside the dead band of 3.3, and over 10 times at 117 Mbit/s.
So the three rules on prices and pauses need frames of under 90 µs and under 48 contenders. The slower sites keep their steadiness and forgo that picture.

## Efficiency

13% more airtime bought 17 kbps, so a few percent are not worth a mechanism. For each transmitter of layer 1, a packet takes 78 µs of airtime, exactly as in the packet-level prototype.
The gap between their efficiencies, 26 and 33, is the clips' 200 to 290 transmitters, 109 transmitters for a feed against 96, and requests and control.

The prototype's rows are at 1,500 kbps under rule 14, where its own design takes 8.5 s of airtime a second.

| idea | measurement | airtime |
| --- | --- | --- |
| captured manifests | about 1,250 listeners' manifests in 2 s, at an estimated 0.4 ms | -2% |
| fewer requests and statuses | 9.5% of the airtime before standing requests | built with those |
| send to leaves only what they report missing, which avoids redundant symbols | prototype: 8.5 s | 0 |
| every symbol is coded | prototype: 8.3 s, for 3.5 times the coding | -2% |
| no unasked repair for relays | prototype: 8.3 s, and 0.23 s later at the 99th percentile | -2% |
| a central dominating set, 82 transmitters | prototype: 8.1 s | -5%, as a bound |
| staggered cameras | prototype: 8.5 s | 0 |
| blocks of 64 packets | prototype: 7.8 s, because it sends one block at a time. The product already fills an aggregate from several blocks | none left |
| custody shares a transmission | the two top layers of all custody take 15 s of 496 | under -3% |
| clips are overheard | efficiency 26.1 against 25.9, measured earlier | -1% |

## Faults

Each site has 300 viewers of three feeds, and each figure is the sum of bad sessions over the seeds.

| fault | with capture | without |
| --- | --- | --- |
| five central poles of 64 die at once; six seeds | 15 | 20 |
| three poles of 49 corrupt half of their frames; four seeds at a delay of 6.9 s | 74 | 75 |
| the same; six seeds with the adaptive delay | 156 | 158 |

So the earlier 71 against 52 beside corrupting poles did not recur. Nine in ten of those sessions are at the corrupting poles themselves.
I had expected their neighbours to suffer, and built a rule that captures only from parents for 20 s after a corrupt symbol. It left 160 bad sessions, and was not kept.

Capture takes 1.1 of the 16.3 points of [a full pole's CPU time](pole-cpu-time.md), so no filter lies between capturing all symbols and none. A pole stops when base layers alone overload it, and resumes by itself.

With `capture_ratio = 0`, short plays 612, 618 and 654 kbps on seeds 11 to 13, exactly as with capture turned off in the code. So a site with no capture loses nothing by the mechanism.

## Result

d0cbddac has these rules, and also the adaptive delay, earlier steering and standing requests. Nothing was tuned on these seeds. Two seeds are not the usual three.

| festival-full | kbps | good sessions | worst feed | switches a minute | swings | backbone airtime, s |
| --- | --- | --- | --- | --- | --- | --- |
| 38ae53e0, seed 1101, at a delay of 7.0 s | 779 | 0.9981 | 629 | 0.9 | 0 | 958 |
| d0cbddac, seed 1101, at 5.2 s | 1,012 | 0.9985 | 496 | 1.9 | 0 | 1,041 |
| d0cbddac, seed 1102 | 1,013 | 0.9984 | 414 | 2.4 | 4 | 1,083 |

The switches rose with the shorter delay: at that delay, short had 2.4 before these rules and 2.25 with them.
A second of backbone airtime delivers 1.6 times the video that it did before overhearing. Twice is missed, and the table under [Efficiency](#efficiency) adds up to under a fifth.

With the prototype of these rules alone, on seed 1: festival-1000 played 2,292 kbps against 2,014, though with 0.997 good sessions against 1, in a variant that also had the longer slack and no base-only segments.
With nodes, that variant played 1,211 on short (seed 2), and the old rules 1,173 (seed 1). festival-large was not run.
