# A change of backbone channel split the poles

**Symptom.** `test_fleet_wifi.py` failed once, after 28 passes. `fleet switch` printed "Switching: 1 of 2 poles to go" until the guest powered down, at 163 s.

**Reproduction, before any change.** `tests/fleet/retuning_test.cpp` runs the real updater, advertiser, router and scan schedule on radios that restart 0 to 2 s after
their settings change, as under `wifi.sh`. It sweeps that delay for two poles in 64 phases. With the guest's two poles and 30 s timeout, 24 phases failed. In 9 of them the command ended
77 to 83 s after the order with the operator's pole rolled back, and a passing guest sends that order at about 83 s, which fits the 163 s. The old programs then failed in a real guest too:

| s | gate, the operator's pole | barn |
| --- | --- | --- |
| 0 | ends its trial, and restarts | the same |
| 0.7 | gets `trial_passed` from both, over radios that are still on the trial's channel, and takes the order to switch | its radio is restarting |
| 3.8 | restarts into the release, on channel 40 | is on channel 36, without the order |
| 34 | rolls back to channel 36 | has just found it on channel 40 |
| 83 | stays rolled back | is back, gets the order, and switches |

The sweep found three more failures, two of them with the default timeout of 240 s:

- All poles reported `current`, and **the whole site stayed on the old channel**. The first poles scanned their way back to those without the order, and were then the majority.
- With 30% loss, a trial pole left before its neighbours had the trial's order, and the trial failed.
- After a failed trial, the other pole had followed the trial pole. That one returned, scanned first and followed in turn, so both stayed on the rejected channel.

**Changes.**

- **A.** A pole whose start has changed its radio settings reports `switching`, and starts no attempt, until 15 s have passed and it has rejoined.
- **B.** Before a restart, a pole advertises four times a second, and waits until each of its next hops to a pole has advertised the order, for at most a quarter of the timeout. That is the probation, so neighbours' attempts always overlap.
- **C.** On a channel that only a scan has selected, a pole scans 10 s after it loses its peers or the majority, and not after 20 s or 10 minutes.
- A pole that confirms a release on another channel than the planned one says so in its report.

Failed runs of 64, or of 256 for the failed trial:

| site | before | A | B | C | B, C | A, C | A, B | all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 poles, timeout 30 s | 24 | 0 | 1 | 24 | 1 | 0 | 0 | 0 |
| the same, with 5 s of outage after the order | | | | | | 1 | | 0 |
| failed trial, timeout 16 to 28 s | 81 | 28 | 77 | 55 | 60 | 0 | 19 | 0 |
| chain of 6, trial at the operator | 4 | 0 | 3 | 0 | 0 | 0 | 0 | 0 |
| chain of 6, 30% loss | 8 | 10 | 0 | 0 | 0 | 0 | 0 | 0 |
| mesh of 8, 40% loss | 0 | 1 | 0 | 0 | 0 | 0 | 0 | 0 |
| chain of 6, second link jammed for 45 s | 15 | 24 | 57 | 0 | 0 | 0 | 54 | 0 |

Four other sets of seeds had no failure either, in 3,072 runs. The suite runs a third of the phases of the larger sites.

**Wrong guesses.** B looked like the whole fix, and alone it made the jammed link worse: the waiting pole loses its peers, follows the others by a scan, later carries the order back
to the old channel, and stays there for 10 minutes because it has seen a majority. C at first shortened only the timeout without peers, which left 33 of those 64 failing.

**Rejected.**

- Waiting for every neighbour that was ever heard. A pole has many marginal ones, whose last advertisements are often all lost, so much of a site would restart a minute late.
- A countdown in the order. It needs no acknowledgement, but it delays every switch by the longest outage that it tolerates, and the advertisement's format may never change.
- Trying again whenever a late neighbour takes the order. Each pole that is switched on would restart its neighbours into a bad release, during a show.

**Limit.** A link that is down for over a quarter of the timeout can still leave poles rolled back. The command reports them, and a second `fleet switch` retries them.
