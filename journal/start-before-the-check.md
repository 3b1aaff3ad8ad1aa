# Serving before the store is checked

**Problem.** A full pole forwarded nothing until it had read its whole index. For 14,700 segments that is 1,380 scattered reads and 14.6 MB: 1.7 s of a card with 15 MB/s and 0.5 ms a read, and 0.4 s of CPU.
Three quarters of the index are the keys and manifests under `segment/`, and the directory is 1%. No check of the whole index can take under 1 s on that card, so it had to leave the start.

| option | verdict |
| --- | --- |
| A separate copy of the directory, as an earlier entry assumed to be necessary | Not built. A rollback would leave the copy stale. The b-tree is sorted, so a key range can be checked alone |
| Load custody from the unchecked index, and restart if the check finds damage | Not built. It reads 2 MB for 11 GB and grows with the store, and for some seconds a pole would deny segments that a damaged page hides |
| A node with no store, replaced after the check | Not built. Every page and route would be lost a second time |
| Check the small records, and construct custody after the rest | Chosen. Custody loads from a checked and repaired index, exactly as before |

`bench/custody/startup.py`, three starts each on the model card, on two shared cores:

| | serves a feed after | forwards it after | answers for its store after |
| --- | --- | --- | --- |
| 38ae53e0, 11 GB | 2.68, 2.69, 4.20 s | 2.79, 2.80, 4.46 s | 2.64, 2.64, 4.18 s |
| now, 11 GB | 0.09, 0.13, 0.11 s | 0.27, 0.19, 0.30 s | 3.46, 2.74, 2.83 s |
| now, 32 GB | 0.26, 0.18, 0.16 s | 0.41, 0.44, 0.43 s | 7.6, 7.2, 8.1 s |

The killed pole had written little, so its log was short. A pole that loses power while it takes video also reads up to 8 MB of log, about 0.5 s on that card; that was not measured.

**What waits with custody.** Commits, because a write must not follow a damaged page number. `fleet`, because a trial must not confirm a release that fails to load the store.
Reports, because one with no release would look like a rollback. The control socket, because its clients take it as the sign that everything runs.

**A wrong guess.** The first range check compared a forward and a backward scan. A test that damages single keys showed that both skip the first key of a range if the second becomes smaller than the range.
The check now starts a page before the range and ends a page after it.
