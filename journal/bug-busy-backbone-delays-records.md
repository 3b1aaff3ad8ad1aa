# Viewers waited for records on a busy backbone

Found by a model that compared benchmarks. With browsers, long-range had 0.968 and 0.964 good sessions on seeds 911 and 912 at 1cc9473, and 0.997 at 1cce79a.

**Causes.** The histories show three faults. Only the first is a regression.

| seed | what the history shows | cause | state |
| --- | --- | --- | --- |
| 911 | A clip that was submitted at 12 s was published at 30.04 s; 25 bad sessions | Its publisher took [the wait of 30 s](bug-restarted-poles-serve-withdrawn-video.md) that protects a restarted pole | fixed |
| 912 | The pole with the largest crowd lacked the main feed's record from 10 s to 110 s; 49 bad sessions | It missed the flood, and a lookup by name only waited for a reconciliation. 1cce79a has such gaps too, on those seeds at poles with few viewers | fixed for a pole whose neighbours have the record |
| 911 | A clip's record took 45 s to reach most poles; 13 bad sessions | The flood ended near the publisher | open |

Summaries, pulls and floods are all charged to the control budget, which refuses about 500,000 messages in a run. We infer that it delayed them here, and did not trace single messages.

**Fix.** A publisher that starts with no records has nothing stale to serve, so it waits for at most 10 s again. Poles, and publishers with records, keep the 30 s.

A lookup of a missing name whose coverage check takes over 100 ms asks a random neighbouring pole for its catalogue under that name. Name queries are outside the control budget, so a node sends one in 2 s, after a burst of 3.
It is a catalogue query because a neighbour answers that from its store. A query for the name would start the same search there, and could circle for ever.

| good sessions | 911 | 912 | 921 | 922 | 923 | 924 |
| --- | --- | --- | --- | --- | --- | --- |
| 1cc9473 | 0.968 | 0.964 | 0.997 | 0.998 | 0.997 | 0.997 |
| with the fix | 0.996 | 0.999 | 0.987 | 1.000 | 1.000 | 1.000 |

Any change of timing changes which records are lost, so six seeds show no difference in the mean of the fresh ones. The tests are the evidence for the two mechanisms.

**Still open.** On seed 921 with the fix, a clip's record took 22 s to reach the poles of 18 viewers. On seed 923 without it, the 99th percentile of that delay was 50 s. The search helps only beside a pole that has the record.
A refused broadcast needs a second attempt, which was not tried; see also [the missing routes](bug-routes-missing-on-crowded-backbone.md).

**Cost.** 6 to 119 searches in a run, on four seeds. If all 400 poles are asked for a missing name, they send 200 queries a second; that load was not measured.
A new publisher that cannot reconcile for 10 s chooses its version without the site's records, as in 1cce79a.

**Regression.** A model that tested this fix found that the answer for a cut brought its replaced source back, without the replacement. Such an answer is now ignored, so a missed cut waits for the reconciliation.

**Wrong guess.** The new admission rule for backbone radios was suspected on seed 912, but it refused nothing.

**Tests.** The four of `MissedRecordTest`. Each failed without its fix.
