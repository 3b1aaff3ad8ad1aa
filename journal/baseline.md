# The baseline commit

The tag `baseline` is `a38940c80d7dc633f2245253ee761f951f5cbeba`, the first commit that played real
video end to end. The candidate compared with it here is `fb86c0e295d7f1ef6d6e7cc4640a18943f8a72ef`.

## Method

Both commits were built with `scripts/build` and run alternately, baseline first, on an idle 32-core
host (AMD EPYC), with seeds 101, 102 and 103 and no warm-up. Every run is shown and none was repeated.
`festival-1000.toml` is the same in both commits, but each commit runs its own simulator and checker.
Only the candidate was emulated.

```sh
build/bin/ridgecast simulate scenarios/festival-1000.toml --seed N --skip-audit -o DIR
build/bin/ridgecast emulate scenarios/festival-1000.toml --seed N --skip-audit -o DIR
build/bin/ridgecast emulate scenarios/peak-faults.toml --seed 101 -o DIR
```

All ten runs were `valid` and had no violation. Only peak-faults ran the custody audit.

## festival-1000, simulated

Each cell lists seeds 101 / 102 / 103.

| metric | baseline | candidate | change of the median |
| --- | --- | --- | --- |
| `good_session_ratio` | 0.9752 / 0.9679 / 0.9716 | 1 / 1 / 1 | +0.028 |
| `worst_feed_good_ratio` | 0.9375 / 0.9324 / 0.8462 | 1 / 1 / 1 | +0.068 |
| `played_kbps.mean` | 1,430 / 1,375 / 1,394 | 1,515 / 1,400 / 1,311 | +0.4% |
| `worst_feed_kbps` | 1,243 / 1,344 / 1,065 | 1,119 / 996 / 881 | -20% |
| `startup_s.p50` | 0.039 / 0.042 / 0.044 | 0.063 / 0.071 / 0.072 | +29 ms |
| `live_delay_s.p50` | 5.64 / 5.71 / 5.73 | 5.74 / 5.77 / 5.76 | +47 ms |
| `layer_switches_per_min.mean` | 8.32 / 8.35 / 8.20 | 3.84 / 4.30 / 5.66 | -48% |
| total `airtime_s` | 1,936 / 1,969 / 1,975 | 1,784 / 1,845 / 1,773 | -9.4% |
| `custody_ack_ratio.base` | 1 / 1 / 1 | 1 / 1 / 1 | 0 |
| `custody_ack_ratio.all` | 0.9969 / 1 / 1 | 1 / 0.9984 / 0.9734 | -0.002 |
| `clip_available_s.p99` | 0.207 / 0.204 / 0.204 | 0.230 / 0.276 / 0.238 | +34 ms |
| `phone_overhead_ratio` | 1.342 / 1.359 / 1.346 | 1.242 / 1.288 / 1.300 | -4.3% |
| `wall_time_s` | 34.3 / 34.8 / 32.6 | 32.3 / 31.8 / 29.6 | -7.3% |

The candidate has no bad session, half the layer switches and 9% less airtime. Its mean bit rate is no
better: the median is inside the baseline's range, and seed 103 is below that range. The worst feed's
bit rate is lower on every seed, and start-up, live delay and clip availability are slightly slower on
every seed. On seed 103, 2.7% of segments did not have all layers acknowledged within 15 s. These runs
do not show which change caused which difference.

## The candidate, emulated on 1,000 processes

| metric | festival-1000, seeds 101 / 102 / 103 | peak-faults, seed 101 |
| --- | --- | --- |
| `lag_p99_ms` | 5.2 / 4.4 / 4.4 | 4.0 |
| `wall_time_s` | 152.2 / 154.2 / 152.3 | 265.2 |
| `good_session_ratio` | 1 / 0.9993 / 0.9986 | 0.9964 |
| `worst_feed_good_ratio` | 1 / 1 / 0.9846 | 0.9856 |
| `played_kbps.mean` | 1,404 / 1,421 / 1,414 | 1,474 |
| `worst_feed_kbps` | 939 / 1,045 / 1,106 | 1,158 |
| `startup_s.p50` | 0.077 / 0.071 / 0.076 | 0.104 |
| `live_delay_s.p50` | 5.73 / 5.79 / 5.75 | 5.74 |
| `layer_switches_per_min.mean` | 5.12 / 4.67 / 4.43 | 4.37 |
| total `airtime_s` | 1,810 / 1,851 / 1,872 | 1,788 |
| `custody_ack_ratio.base` | 1 / 1 / 1 | 1 |
| `custody_ack_ratio.all` | 0.9969 / 1 / 1 | 1 |
| `clip_available_s.p99` | 0.517 / 0.267 / 0.327 | 0.166 |
| `phone_overhead_ratio` | 1.291 / 1.296 / 1.271 | 1.244 |
| `relay_cpu_peak` | 0.095 / 0.079 / 0.081 | 0.074 |
| `relay_rss_peak_mb` | 275 / 275 / 275 | 266 |
| `lost_coverage_ratio` | 0 / 0 / 0 | 0.0055 |
| `groups.replays.good_session_ratio` | 1 / 0.9973 / 0.9974 | 1 |
| `groups.replays.lost_coverage_ratio` | 0 / 0 / 0 | 0 |

The peak-faults audit covered 200 segments in 112 s with no retry. That run's `bad_session_counts`
were 4 for stalls and 2 for delay.

festival-1000 misses two targets on every seed: at most 2 layer switches a minute, and at most
0.05 cores on the busiest relay.

## With bids and prices

Commit 065bc32 against `baseline`, both emulated on 1,000 processes, alternately, with seeds 101 / 102 / 103. The candidate's third run was
not valid: the host withheld its CPUs (166 s of wait, the most of the six runs) and the p99 lag was 42 ms. docs/benchmarks.md has its repetition.

| festival-1000 | baseline | candidate |
| --- | --- | --- |
| `good_session_ratio` | 0.969 / 0.964 / 0.978 | 1 / 1 / (0.599) |
| `played_kbps.mean` | 1,251 / 1,253 / 1,308 | 1,807 / 1,825 / (1,481) |
| `worst_feed_kbps` | 962 / 1,291 / 1,112 | 1,279 / 1,438 / (1,048) |
| `layer_switches_per_min.mean` | 7.5 / 9.6 / 9.2 | 1.3 / 1.3 / (3.8) |
| `startup_s.p50` | 0.05 / 0.05 / 0.05 | 0.11 / 0.11 / (0.13) |
| `relay_cpu_peak` | 0.123 / 0.103 / 0.122 | 0.077 / 0.075 / (0.194) |
