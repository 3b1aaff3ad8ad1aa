# What each mechanism gains

The mechanisms were tuned together, so nothing showed that each one was worth its cost. Each was turned off alone
(`--strategy ridgecast-MECHANISM`, see docs/reference/scenarios.md). Figures are from the simulator at commit 883bbbc unless
another is named; later tuning is not in them.

    sed 's/^duration_s = 150/duration_s = 90/' scenarios/festival-1000.toml > festival-90s.toml
    ridgecast simulate SCENARIO -o out --strategy ridgecast-MECHANISM --seed SEED --threads 1 --skip-audit

front-row has `--audience-scale 0.5`. Cells list seeds 101 / 102 / 103. With the defaults, seeds differ in bitrate
by up to 10%, and by 44% on layer-herding. A change of the mean below about 5% (20% there) is noise.

## Again, with bids and prices

At commit 065bc32: good sessions and kbps, each the worse of seeds 101 and 102.

| off | festival-90s | layer-herding | cache-pressure | harsh-radio |
| --- | --- | --- | --- | --- |
| nothing | 1.000, 1,730 | 1.000, 1,111 | 1.000, 885 | 1.000, 660 |
| admission | 0.573, 1,562 | 1.000, 940 | 0.994, 898 | 0.156, 575 |
| batching | 0.999, 1,591 | 1.000, 1,142 | 1.000, 876 | 1.000, 683 |
| broadcast | 1.000, 1,638 | 0.000, 170 | 0.308, 228 | 0.458, 514 |
| damping | 1.000, 1,656 | 1.000, 1,148 | 1.000, 872 | 1.000, 673 |
| overhearing | 1.000, 1,730 | 0.998, 1,157 | 1.000, 804 | 1.000, 674 |
| pacing | 1.000, 1,677 | 1.000, 300 | 1.000, 844 | 0.958, 635 |
| priorities | 1.000, 1,678 | 0.000, 289 | 0.601, 755 | 0.924, 652 |
| probing | 0.992, 1,341 | 1.000, 1,116 | 1.000, 1,015 | 0.996, 572 |
| suppression | 1.000, 1,771 | 1.000, 1,086 | 1.000, 937 | 1.000, 676 |
| admission-damping | 0.650, 1,582 | 1.000, 961 | 0.997, 912 | 0.232, 526 |

layer-herding has 4 and 1 swings, 8 and 10 without admission, and 17 and 18 without damping as well. With steady ceilings,
damping by itself no longer helps there (2 and 0 swings without it); on the festival it cuts switches from 4.3 and 2.3 a minute to
2.7 and 2.1. Probing costs cache-pressure 13% of its bitrate, which we have not looked into. The rest of this page is from the first measurement.

## Summary

| mechanism | what turning it off loses | what turning it off gains |
| --- | --- | --- |
| broadcast | every good session on front-row and layer-herding, 70% of them on cache-pressure; almost nothing on the festival | |
| admission | good sessions fall to 0.56 on the festival and 0.25 on harsh-radio, with hundreds of violations | 20% of bitrate on harsh-radio; 5% on front-row, with no loss of sessions |
| priorities | 65% of bitrate on layer-herding; violations and 14% of good sessions on cache-pressure | |
| pacing | 65% of bitrate on layer-herding | |
| overhearing | 37% of bitrate on front-row, where viewers switch feeds | |
| probing | 19% of bitrate on the festival | |
| batching | 15% of bitrate on the festival | 2 to 3 points of good sessions on harsh-radio, on each seed |
| suppression | 7% of bitrate on cache-pressure; request airtime on layer-herding rises from 5.5 to 9.9 s (seed 101) | |
| damping | herd swings double on the festival and layer-herding | bitrate on each seed: 15% on layer-herding, 8% on harsh-radio |
| ranking | nothing measurable end to end; outside cache-pressure the figures are identical | |

## The three failures

`tests/promises/scale_failures_test.cpp` has the small sites. These are its figures for seeds 1 / 2 / 3.

| failure | turned off | metric | off | on |
| --- | --- | --- | --- | --- |
| request storm: 300 replays in 3 s | broadcast, suppression | request airtime, s | 5.8 / 5.8 / 5.9 | 0.23 / 0.24 / 0.24 |
| | | `good_session_ratio` | 0 / 0 / 0 | 1 / 1 / 0.997 |
| layer herding: 64 viewers | admission, damping | `herd_swing_count` | 14 / 15 / 21 | 2 / 3 / 5 |
| | | switches a minute | 9.2 / 9.1 / 9.8 | 1.7 / 3.8 / 3.0 |
| cache: 20 clips, 12 MiB | ranking | base misses, compulsory ones aside | 395 / 399 / 370 | 84 / 78 / 74 |
| pending table: 200 phones prefetch | `pending_limit = 256` | peak, kB | 346 / 346 / 345 | 116 / 115 / 117 |

**Herding is reduced, not gone.** layer-herding has 4 to 6 swings, against 17 to 23 without both mechanisms and a
target of 1. Damping is not always a gain: with 80 viewers and no jam (seed 1), turning it off gave 1,438 kbps and no
swing, against 1,192 kbps and two.

**A request storm can still happen at 800 viewers on one pole.** With the defaults and seed 102, 775 sessions of
front-row first stalled between 35 and 40 s; requests took 48 s of airtime and 70% of access unicasts collided. At
9c32740 eight seeds (1 to 4, 101 to 104) all have `good_session_ratio` >= 0.999, with 1,824 to 2,515 kbps and 56 to
64 s of airtime. The cause was not found, so that is one collapse in eleven runs, not a fix.

## Cache policies on one trace

    ridgecast simulate scenarios/cache-pressure.toml -o out --threads 1 --skip-audit
    build/bench-bin/cache_bench out

The trace has 15,494 requests; 411 base-layer misses are compulsory and are left out. It holds every viewer's
requests, also those that a phone's cache or another pole answered, and no custody traffic. A miss fills at once.

| cache, MiB | base misses: benefit | LRU | ratio | MiB refetched in all layers: benefit | LRU |
| --- | --- | --- | --- | --- | --- |
| 12 | 2,133 | 3,674 | 0.58 | 1,662 | 1,385 |
| 24 | 1,164 | 2,709 | 0.43 | 1,141 | 966 |
| **48, the scenario's** | **293** | **1,720** | **0.17** | 686 | 584 |
| 96 | 26 | 801 | 0.03 | 297 | 270 |

The target ratio of 0.5 is met at the scenario's size. The cost is 17% more bytes refetched, in enhancement layers.

## Wrong guesses

- Suppression was expected to stop the storm. Broadcast does: without suppression alone, 300 replays are all still
  good, and request airtime only rises from 0.23 to 0.32 s.
- cache-pressure was expected to fill the pending table. Its flood names nothing that exists and is refused without
  an entry: the peak is 50 entries with a limit of 512 or of 1,000,000. The test therefore requests future segments
  of a real feed. Request merging and the quota of 24 requests for each phone have no switch, so growth without
  the limit is linear in the neighbour count.
- LRU first appeared to gain 7% on cache-pressure, and so did five unrelated ablations. At 883bbbc a node with
  any ablation ignored plain Interests, which are a third of the flood. The cache-pressure table below was measured
  again with the condition on `set_packet_handler` in src/node/node.cpp removed, and the gains disappeared.

## All figures

Every violation is `base_priority`.

### festival-90s

| off | `good_session_ratio` | `played_kbps.mean` | change of mean | herd swings | violations |
| --- | --- | --- | --- | --- | --- |
| none | 1.000 / 1.000 / 1.000 | 1469 / 1401 / 1508 |  | 4 / 7 / 5 | 0 / 0 / 0 |
| admission | 0.549 / 0.569 / 0.565 | 1472 / 1424 / 1493 | +0.3% | 3 / 9 / 9 | 236 / 117 / 247 |
| batching | 1.000 / 1.000 / 1.000 | 1221 / 1242 / 1270 | -14.7% | 6 / 4 / 2 | 0 / 0 / 0 |
| broadcast | 0.996 / 1.000 / 0.999 | 1440 / 1397 / 1368 | -4.0% | 4 / 4 / 4 | 0 / 0 / 0 |
| damping | 1.000 / 1.000 / 1.000 | 1437 / 1363 / 1507 | -1.6% | 7 / 14 / 12 | 0 / 0 / 0 |
| overhearing | 0.999 / 1.000 / 1.000 | 1461 / 1497 / 1414 | -0.2% | 2 / 5 / 1 | 0 / 0 / 0 |
| pacing | 1.000 / 1.000 / 1.000 | 1449 / 1343 / 1472 | -2.6% | 4 / 5 / 5 | 0 / 0 / 0 |
| priorities | 0.999 / 0.999 / 1.000 | 1563 / 1467 / 1482 | +3.1% | 3 / 3 / 4 | 0 / 0 / 0 |
| probing | 0.995 / 0.997 / 1.000 | 1242 / 1118 / 1181 | -19.2% | 5 / 2 / 4 | 0 / 0 / 0 |
| ranking | 1.000 / 1.000 / 1.000 | 1469 / 1401 / 1508 | +0.0% | 4 / 7 / 5 | 0 / 0 / 0 |
| suppression | 1.000 / 0.999 / 1.000 | 1418 / 1552 / 1469 | +1.4% | 3 / 6 / 2 | 0 / 0 / 0 |

### layer-herding

| off | `good_session_ratio` | `played_kbps.mean` | change of mean | herd swings | violations |
| --- | --- | --- | --- | --- | --- |
| none | 1.000 / 1.000 / 1.000 | 958 / 1042 / 724 |  | 4 / 6 / 4 | 0 / 0 / 0 |
| admission | 0.730 / 0.795 / 1.000 | 819 / 952 / 905 | -1.8% | 14 / 10 / 10 | 0 / 0 / 0 |
| batching | 1.000 / 1.000 / 1.000 | 709 / 966 / 937 | -4.1% | 8 / 5 / 11 | 0 / 0 / 0 |
| broadcast | 0.000 / 0.000 / 0.000 | 190 / 197 / 194 | -78.7% | 0 / 0 / 0 | 0 / 0 / 0 |
| damping | 1.000 / 1.000 / 1.000 | 1046 / 1052 / 1037 | +15.1% | 8 / 12 / 9 | 0 / 0 / 0 |
| overhearing | 1.000 / 1.000 / 1.000 | 737 / 817 / 870 | -11.0% | 6 / 3 / 6 | 0 / 0 / 0 |
| pacing | 1.000 / 1.000 / 1.000 | 321 / 320 / 305 | -65.3% | 0 / 0 / 0 | 0 / 0 / 0 |
| priorities | 1.000 / 1.000 / 1.000 | 320 / 309 / 316 | -65.3% | 0 / 0 / 2 | 0 / 0 / 0 |
| probing | 1.000 / 1.000 / 1.000 | 845 / 953 / 840 | -3.2% | 9 / 2 / 12 | 0 / 0 / 0 |
| ranking | 1.000 / 1.000 / 1.000 | 958 / 1042 / 724 | +0.0% | 4 / 6 / 4 | 0 / 0 / 0 |
| suppression | 1.000 / 1.000 / 1.000 | 836 / 1007 / 850 | -1.1% | 6 / 9 / 4 | 0 / 0 / 0 |
| admission-damping | 0.985 / 0.590 / 0.995 | 1049 / 1174 / 954 | +16.6% | 22 / 17 / 23 | 0 / 0 / 0 |

### cache-pressure

| off | `good_session_ratio` | `played_kbps.mean` | change of mean | herd swings | violations |
| --- | --- | --- | --- | --- | --- |
| none | 0.998 / 1.000 / 0.997 | 827 / 838 / 854 |  | 3 / 4 / 3 | 0 / 0 / 0 |
| admission | 0.984 / 0.983 / 0.992 | 900 / 886 / 869 | +5.4% | 2 / 2 / 2 | 0 / 0 / 0 |
| batching | 0.997 / 0.999 / 1.000 | 802 / 847 / 804 | -2.6% | 1 / 6 / 1 | 0 / 0 / 0 |
| broadcast | 0.295 / 0.301 / 0.306 | 238 / 239 / 237 | -71.7% | 0 / 1 / 0 | 0 / 0 / 0 |
| damping | 0.999 / 0.997 / 1.000 | 858 / 855 / 823 | +0.7% | 3 / 5 / 3 | 0 / 0 / 0 |
| overhearing | 0.995 / 1.000 / 1.000 | 897 / 811 / 801 | -0.4% | 3 / 1 / 6 | 0 / 0 / 0 |
| pacing | 0.999 / 0.998 / 1.000 | 796 / 887 / 849 | +0.5% | 3 / 5 / 5 | 0 / 0 / 0 |
| priorities | 0.865 / 0.884 / 0.822 | 682 / 723 / 695 | -16.6% | 2 / 3 / 3 | 42 / 52 / 38 |
| probing | 1.000 / 1.000 / 1.000 | 868 / 846 / 881 | +3.1% | 8 / 8 / 11 | 0 / 0 / 0 |
| ranking | 0.994 / 0.997 / 0.998 | 786 / 857 / 813 | -2.4% | 2 / 3 / 3 | 0 / 0 / 0 |
| suppression | 1.000 / 1.000 / 0.999 | 773 / 795 / 778 | -6.8% | 3 / 3 / 5 | 0 / 0 / 0 |

### front-row, 400 viewers

| off | `good_session_ratio` | `played_kbps.mean` | change of mean | herd swings | violations |
| --- | --- | --- | --- | --- | --- |
| none | 1.000 / 0.998 / 1.000 | 2742 / 2502 / 2599 |  | 0 / 0 / 0 | 0 / 0 / 0 |
| admission | 1.000 / 1.000 / 1.000 | 2705 / 2734 / 2763 | +4.6% | 0 / 0 / 0 | 0 / 0 / 0 |
| batching | 1.000 / 1.000 / 1.000 | 2643 / 2677 / 2714 | +2.4% | 0 / 0 / 0 | 0 / 0 / 0 |
| broadcast | 0.000 / 0.000 / 0.000 | 84 / 81 / 83 | -96.8% | 0 / 0 / 0 | 0 / 0 / 0 |
| damping | 1.000 / 1.000 / 1.000 | 2417 / 2580 / 2590 | -3.3% | 1 / 0 / 0 | 0 / 0 / 0 |
| overhearing | 1.000 / 0.999 / 0.999 | 1773 / 1567 / 1607 | -36.9% | 1 / 1 / 1 | 0 / 0 / 0 |
| pacing | 1.000 / 1.000 / 1.000 | 2727 / 2714 / 2596 | +2.5% | 0 / 0 / 0 | 0 / 0 / 0 |
| priorities | 1.000 / 1.000 / 1.000 | 2597 / 2508 / 2491 | -3.1% | 0 / 0 / 1 | 0 / 0 / 0 |
| probing | 1.000 / 1.000 / 1.000 | 2681 / 2666 / 2465 | -0.4% | 0 / 0 / 0 | 0 / 0 / 0 |
| ranking | 1.000 / 0.998 / 1.000 | 2742 / 2502 / 2599 | +0.0% | 0 / 0 / 0 | 0 / 0 / 0 |
| suppression | 1.000 / 1.000 / 1.000 | 2585 / 2437 / 2700 | -1.5% | 1 / 1 / 0 | 0 / 0 / 0 |

### harsh-radio

| off | `good_session_ratio` | `played_kbps.mean` | change of mean | herd swings | violations |
| --- | --- | --- | --- | --- | --- |
| none | 0.969 / 0.893 / 0.971 | 497 / 513 / 509 |  | 1 / 0 / 1 | 0 / 0 / 0 |
| admission | 0.320 / 0.187 / 0.238 | 652 / 561 / 611 | +20.1% | 2 / 4 / 1 | 398 / 629 / 403 |
| batching | 0.994 / 0.924 / 0.992 | 559 / 473 / 509 | +1.4% | 2 / 1 / 1 | 0 / 0 / 0 |
| broadcast | 0.466 / 0.484 / 0.614 | 474 / 448 / 443 | -10.1% | 0 / 1 / 2 | 0 / 0 / 0 |
| damping | 0.987 / 0.775 / 0.971 | 560 / 525 / 553 | +7.9% | 4 / 1 / 2 | 0 / 0 / 0 |
| overhearing | 0.946 / 0.733 / 0.943 | 500 / 469 / 524 | -1.7% | 2 / 1 / 0 | 0 / 0 / 3 |
| pacing | 0.998 / 0.886 / 0.973 | 560 / 438 / 538 | +1.1% | 2 / 1 / 1 | 0 / 0 / 0 |
| priorities | 0.973 / 0.834 / 0.966 | 524 / 482 / 581 | +4.5% | 0 / 0 / 0 | 0 / 0 / 0 |
| probing | 0.992 / 0.947 / 0.985 | 514 / 430 / 516 | -3.9% | 1 / 2 / 1 | 0 / 0 / 0 |
| ranking | 0.969 / 0.893 / 0.971 | 497 / 513 / 509 | +0.0% | 1 / 0 / 1 | 0 / 0 / 0 |
| suppression | 0.956 / 0.718 / 0.975 | 518 / 489 / 519 | +0.5% | 1 / 0 / 0 | 0 / 0 / 0 |

## Airtime against audience on front-row

| viewers | total airtime, s | of it requests, s | `good_session_ratio` | `played_kbps.mean` |
| --- | --- | --- | --- | --- |
| 200 | 62.0 / 63.2 / 65.0 | 1.6 / 1.7 / 1.8 | 1.000 / 1.000 / 1.000 | 2736 / 2765 / 2732 |
| 400 | 65.2 / 61.6 / 67.6 | 2.4 / 2.7 / 2.8 | 1.000 / 0.998 / 1.000 | 2742 / 2502 / 2599 |
| 800 | 60.4 / 89.3 / 68.3 | 7.1 / 48.2 / 5.9 | 0.998 / 0.127 / 0.999 | 1756 / 520 / 2199 |

Airtime at 800 viewers is 0.97 / 1.41 / 1.05 times that at 200, against a target of 1.3. Seed 102 is the collapse
above. The other two meet the target partly because they play 36% and 20% less.
