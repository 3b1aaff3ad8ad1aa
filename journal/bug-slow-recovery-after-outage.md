# Fewer than 99% play 10 s after an outage

Found in simulation by the model that wrote [control-budget.md](control-budget.md). It is open: `tests/cases/simulation/viewers_recover_slowly_after_outage.py`, and
`CrowdRecoveryTest.TwoNearlyFullPolesResumeAllTheirViewers`, which restores the workload of 340 phones and failed on 8 of 12 test seeds.

The site below is main-stage, whose poles are all off for 6 s (seed 813, 2,841 viewers).

| share that plays | at 4 s | at 6 s | at 10 s | at 15 s |
| --- | --- | --- | --- | --- |
| 82b5ee6 | 0.81 | 0.942 | 0.980 | 0.993 |
| 1cce79a | 0.32 | 0.872 | 0.973 | 0.992 |
| [the reserve](bug-overfull-pole-freezes-viewers.md) | 0.30 | 0.922 | 0.980 | 0.979 |
| stalled pages leave no reserve | 0.30 | 0.922 | 0.980 | 0.982 |
| and a pole above its capacity may disassociate playing phones beside full neighbours (kept) | 0.30 | 0.902 | 0.979 | 0.988 |

**The regression since 82b5ee6.** The first tenth of the viewers play after 3.1 s, and played after 1.2 s. Those are the times for which a restarted pole listens for missed records, before and after
"Keep restarted poles catching up while missed records approach". A shorter wait served withdrawn video, so it stays.

**The rest.** Nine in ten of those who do not play at 10 s had resumed and froze again, at the central poles. A page resumes with one segment, so at a load near 1 its next one is late, and it must skip.
Resuming fewer pages at a time is untried. Giving a shed viewer precedence over newcomers, and leaving refusals out of the measured capacity, did not reach 99%.
