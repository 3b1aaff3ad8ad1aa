# A full backbone radio admitted new streams, and all viewers froze

Found by reading, by the model that fixed [the full tunnel](bug-full-tunnel-admits-viewers.md), and then shown in simulation.

**Symptom.** A chain of three 12 Mbit/s hops carries about seven base layers. A further feed got three viewers every 4 s, up to 14 feeds. No session was good, and nearly every viewer that started stalled.

**Cause.** A radio refused a viewer only once its own queue was full and base layers had been late for 2 s. By then the chain was overloaded, and a refused viewer's later requests passed.

**Fix.** A backbone radio refuses a stream that it does not carry, if its own base layers, its neighbours' and the new one would take over 85% of the channel. The neighbours count for at most twice its own,
since their reports include custody and catching up. The measured busy ratio must confirm the load. After a refusal the limit is 75%, since retries would otherwise pass at the lowest measurement.

| good sessions, fresh seeds 11 to 15 | before | after |
| --- | --- | --- |
| that chain | 0 in all | 0.43 to 0.57, and no viewer that starts stalls |
| five hops, 24 viewers of 40 clips | 0 to 0.04 | 0.08 to 0.46 |

**What failed.** Exempting requests that claim a layer, to spare a stream that changes its route, let refused viewers in with their later requests.
Limiting the estimate to the busy ratio admitted too many, because a hop with a hidden neighbour is overloaded at 85% busy. A limit of 90% collapsed on one of three seeds.

**Test.** `BackboneAdmissionTest.FullChainRefusesFurtherFeedsAndItsViewersKeepPlaying` passes on ten seeds, and failed without the fix.

**Cost.** A playing stream that fails over to a full radio is refused there too. No stream was refused in one run each of jammed-bridge, jammed-landing, jammed-shortcut, narrow-valley, single-radio and slow-backbone.
The 36 sites with 10% of spare capacity from seed 7101 had the same stalls and starts with and without it.

**Limits.** A clip counts once, even if its viewers are at different positions, which may be why up to 10 admitted viewers still stalled on the five hops. A tunnel that is slower than its `mbps` still refuses late.
