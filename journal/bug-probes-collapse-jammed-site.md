# Probes collapsed a jammed site

Found by a model that tested overload at 82b5ee6.

**Symptom.** On generated site 9439009 with a fifth of its audience and base layers alone, a jam of 0.76 froze most viewers in about half of the runs.

**Trace.** Control airtime rose first, from 2% to 19% within 4 s, and collisions from 1% to 41%. Requests and the trees grew only afterwards. In the jam's first 10 s, a collapsed run sent
6,420 urgent messages and 6,172 replies, and a good one 376 and 798.

A late reply makes a pole suspect its neighbour. It then probes all its other neighbours, and its notice makes theirs probe the suspect. Their replies are late too, so each suspicion causes
several more. The control budget did not stop this: its savings of 3 s pay for 15% of the channel for 20 s, and only the lowest classes are paced. Requests then left the suspects, which
changed parents 441 times in place of 37.

**Fix.** On a channel that is over 82% busy, a suspicion starts no further probes. Each pole still probes after its own unanswered request, or missed hellos.

| 7 tuning seeds | good sessions |
| --- | --- |
| before | 0.49 |
| no probes of the other neighbours | 0.86 |
| and none for a notice (kept) | 1.00 |
| instead, more missed hellos before a probe | 0.86 |
| instead, probe timeouts up to 2.7 times as long | 1.00, but every failure on a loaded site is found later |
| instead, all urgent messages and floods are paced | 1.00, but receipts and searches would wait behind repairs |

On seeds 101 to 112, good sessions rose from 0.80 to 0.98, and runs below 0.6 fell from three to none.

**Tests.** `SuspicionTest`; `tests/cases/overload/side_branch_jam_collapses_site.py`, which is statistical.

**Cost.** On a saturated channel, each pole finds a dead neighbour by itself. [The other fix](bug-jammed-chain-stays-frozen.md) has the measurements of both.

**Left for [a later fix](bug-timeouts-collapse-jammed-site.md).** With its whole audience, site 9439009 still had about 0.2 good sessions. Its base layers, requests and control take 19% of the channel before the jam, which leaves about 21%.
Requests then triple, and the senders rise from 14 to 30. Neither a silence timeout of 3 s nor longer retry timeouts helped (0.18 and 0.19 against 0.17, four seeds).
Pacing urgent messages with longer probe timeouts gave 0.75 in one run with base layers alone, but 0.23 with all layers and pauses paced too.

Site 9439080 is a different fault, and is unchanged at about 0.5. Its busiest poles are 90% busy with base layers before any outage, and requests take 30% as much airtime as data.
