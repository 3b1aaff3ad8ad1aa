# Refusing phones that run a node

`ValleyMapTest.NamesThePoleThatRefusesViewers` failed on 8 of 20 test seeds, because the pole refused nobody. Its viewers all stalled.
We measured on the site of `NodeAdmissionTest`: 60 phones, 30 clips and a 12 Mbit/s access radio, which carries about 22 base layers.
A second site has 200 phones, 60 clips and 54 Mbit/s.

| step, each on top of the last | 12 Mbit/s: stalled seconds in all, seeds 1 to 3 or 4 | 54 Mbit/s |
| --- | --- | --- |
| A phone that has only overheard a notice is no established viewer | 292 to 344 | 157 (seed 1) |
| Refuse at a base airtime of 0.65, broadcasts included, without waiting for lateness | 17 to 132 | 125 (seed 1) |
| Refuse requests that are not urgent too (at 0.7) | 50 to 194 | 527 to 1,059 |
| A stalled phone stays established; a refused one gives up at once and waits 1 to 2 s | 0 | 0 |

The third step alone was worse: a phone that had stalled for 4 s counted as new and never resumed, and 700 refusals a second
held up the queue. A wait of 3 to 6 s was no better than 1 to 2 s. A limit of 0.8 collapsed on one seed of four.

Two of 21 test seeds still collapsed. We guessed that admission reopened while full buffers paused the requests, and held the base
airtime's peak for 25 s. Five seeds then failed. The cause was elsewhere: a late phone's retries counted as a crowd, so the pole broadcast
the segment to that one phone at three times the airtime, which made the others late. With only first requests counted, none collapsed.

| limit | viewers admitted | of 30 seeds, with any stall | with over 0.4 s for each viewer |
| --- | --- | --- | --- |
| 0.65 | 21.2 | 7 | 1 |
| 0.6 (chosen) | 19.2 | 6 | 0 |
| 0.55 | 17.6 | 3 | 0 |

Nine arrivals within a second still stall for about half a second each on average. A pole sheds no node viewer that it has admitted.

## Cells with browsers

The limit first counted browsers' base layers too, so a mixed cell refused nodes while its gateway still admitted browsers. Leaving them
out took generated site 28 from 0.895 to 0.986, 107 from 0.966 to 1.000 and 110 from 0.965 to 0.982. Site 28 still refuses about 10 of 267
nodes, which all played before there was a limit.
