# Routes stay missing on a crowded backbone

Found in simulation by the model that wrote [control-budget.md](control-budget.md). It is open: `RouteConvergenceTest.DenseSiteConvergesWithin30SecondsOnABusyChannel` is expected to fail.

**Symptom.** On long-range (seed 5), 373 of 400 poles still lacked routes 90 s after the start, about 5,800 in all. One pole stayed at 78 of 400 for 25 s.

**Cause.** We suspected infeasible routes that waited for a sequence number, but there were none: the destinations were unknown. Each pole broadcasts every change, at a share of the budget in which a whole table takes
about a minute. Repairs cover only what has been broadcast, ask for all changes and not for what is missing, and have no quota in an empty budget.

**The attempt** is the commit "Fetch missing routes from the neighbour that has the most", which the next one reverts. A node sends 128 hashes of its destinations to that neighbour, and gets the buckets that differ.
It cured the symptom for 0.3 s more control airtime in 90 s, and the test's site converged in 28 s in place of 52.

| missing routes, seed 5 | 25 s | 35 s | 45 s | 55 s | 90 s |
| --- | --- | --- | --- | --- | --- |
| before | 38,557 | 34,755 | 24,123 | 17,781 | 5,792 |
| with the attempt | 11,738 | 1,268 | 75 | 0 | 0 |

**Why it was not kept.** It made viewers worse off on some seeds.

| good sessions on long-range, 60 to 90 s | seed 101 | seed 103 | other seeds |
| --- | --- | --- | --- |
| without it | 0.998 to 1.000 | 0.995 | 0.973 to 0.999 |
| requests charged to the budget | 0.91 | 0.96 | 0.997, 0.999 |
| not charged | 0.92 | 1.000 | 0.997, 1.000 |
| not charged, and none in the first 20 s | 0.62 | 0.999 | 1.000 |

In the two bad runs that we traced, a new clip's record reached only the publisher's surroundings, and the other poles about 50 s later. In a third, most poles' budgets refused its broadcast.
A storm of urgent control messages began when the clip's viewers arrived. We suspect, and did not check, that missing routes hide two other faults: a pole with a small table underestimates the contenders and so spends more,
and it cannot send datagrams to the poles that it does not know. Records of 7 and 18 s delay also occur without the attempt. A refused record needs a prompt second chance before the routes are completed.
