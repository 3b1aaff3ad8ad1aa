# Where the time goes

The main job at full size, before overhearing, parts or any new control of overload: festival-full, with 400 poles, 30,000 phones and 10,000 browsers.
Each later big change adds its table below this one.

    ridgecast simulate scenarios/festival-full.toml --seed 6001 --skip-audit --output DIR
    bench/time_table.py DIR
    bench/roofline.py DIR

Nothing was tuned on seeds 6001, 6002 and 6003. They give 0.9979, 0.9983 and 0.9992 good sessions, and 595, 568 and 577 kbps.
Tables are of seed 6001, from 50 s to the end; the other seeds are in brackets where they differ by more than a fifth.

## The result beside the limit

| | measured | limit | how the limit was counted |
| --- | --- | --- | --- |
| camera to screen, median | 6.92 s | 3.8 s with whole segments | 2 s of capture, 0.3 s to the median viewer of a full pole, and 1.5 s of buffer for a change of pole (1 s of lost beacons and a 0.5 s retune) |
| picture | 595 kbps | 1,043 kbps at 50% busy, 1,573 with an ideal schedule | the [linear programme](../docs/design/roofline.md) on unicast trees. The access radios alone allow about 1,940 |
| tap to picture, median | 0.69 s | 0.01 s | one 75 kB base layer at 87 Mbit/s |

The delay and the picture are each within twice the limit of today's design, so only a change of design gains much.

## Phases of a live segment, in seconds

| | half | 90% | 99% | last | least |
| --- | --- | --- | --- | --- | --- |
| capture | 2 | 2 | 2 | 2 | one part |
| publication to a pole, base layer | 0.25 | 0.49 (0.45, 0.70) | 1.71 | 5.90 | 0.04: 75 kB over 14 hops of 235 Mbit/s, each waiting for the whole layer |
| the same, layer 1 | 0.50 | 0.80 (0.86, 1.05) | 1.76 | 3.40 | a camera holds layer N for N x 0.25 s |
| the same, layer 2 | 0.81 | 1.23 | 1.90 | 3.02 | |
| publication to the first viewer of a pole | 0.55 | 1.10 | 2.01 | 4.37 | 0.05 |
| from that viewer to each viewer of the pole | 0.12 | 0.85 | 2.00 | 5.56 | 0.5 for the last: 74 viewers of the top feed on a pole with 200, at 87 Mbit/s |
| publication to a viewer | 0.74 | 1.47 | 2.60 | 5.88 | |
| **in the viewer's buffer** | **4.10** | 4.56 | 4.79 | 5.58 | 1.5 |
| tap to picture | 0.69 | 1.50 | 1.50 | 19.9 (10.5, 3.9) | 0.01; the 1.5 s is a deliberate hold |

The long tail, from 90% of the arrivals to the last, is 4.4 s: three times the time to the 90%. The buffer exists to cover it, and so every viewer pays for it.

## What the poles do meanwhile

Radios, from the simulation, as shares of a pole's time:

| | half | 90% | busiest |
| --- | --- | --- | --- |
| backbone: sending | 0.02 | 0.04 | 0.07 |
| backbone: channel busy | 0.45 | 0.54 | 0.63 |
| access: sending | 0.06 | 0.49 | 0.72 |
| access: channel busy | 0.06 | 0.54 | 0.82 |

| share of the airtime | delivered | overhead | lost | failed handshakes | collided | broadcast | of all: base layers, requests, control |
| --- | --- | --- | --- | --- | --- | --- | --- |
| backbone | 54% | 25% | 9% | 8% | 3% | 2% | 38%, 8%, 4% |
| access | 63% | 18% | 11% | 7% | 1% | 0% | 49%, 12%, 2% |

The median pole sends on the backbone for 2% of the time and hears others for 43%, nearly all of it frames for other poles. Random access saturates near 55%.

**The question for several hosts.** Simulated poles have unlimited CPU and instant disks, so a simulation cannot say how much of a pole's time is computing or on disk.
400 real daemons took about 24 cores in an earlier trial, before their 10,000 clients, so one 32-core host cannot hold the site. That trial had 0.969 good sessions,
on hosts that also ran the encoders. With footage that is encoded beforehand: what are the poles' shares of CPU, disk and waiting, and does the 0.969 come from the product or from the hosts?

**The run.** 400 `ridgecastd` with real gateways and disks on 16 virtual machines of 8 EPYC cores, UDP tunnels of 50 Mbit/s between poles within 90 m, and a 74 Mbit/s `tc tbf` for each access radio.
Eight cameras looped 10 s of encoded noise, and 10,000 standing clients ran the page's own `Channel` and `Session`, with a model of the decoder. They arrived within 20 s and watched for 120 s more.
There was no radio model: no loss, contention, dozing, roaming or replays. The harness was a throwaway. CPU and run-queue times are from `/proc`, and disk waits from 2,000 samples of each thread's state.
Two runs, with the same audience, on the same daemons:

| share of a pole's time | half | 90% | busiest |
| --- | --- | --- | --- |
| computing, user | 0.021, 0.023 | 0.046, 0.049 | 0.079, 0.079 |
| computing, kernel | 0.038, 0.025 | 0.064, 0.059 | 0.097, 0.097 |
| waiting for a core of its shared host | 0.093, 0.074 | 0.178, 0.173 | 0.319, 0.323 |
| event loop in a disk wait | 0 | 0 | 0.002, 0.001 |
| another thread in a disk wait | 0 | 0.001, 0.001 | 0.010, 0.015 |
| asleep, waiting for packets or timers | 0.85, 0.87 | | |
| its access link sending | 0.35, 0.35 | 1.00, 1.00 | 1.00, 1.00 |

- **All 10,000 sessions were good in both runs,** at 1,386 and 1,380 kbps. So the 0.969 came from the encoders' hosts. These hosts were still 73% busy at the median and 88% at most, and none stalled for over 0.23 s.
  The figure says nothing about radios; it says that the daemon, its gateway and the page's code have no limit of their own at this size.
- A segment reached half of its viewers 1.2 and 1.1 s after its publication, 90% after 2.5 s and the last after 3.2 and 3.3 s. That is later than in the simulation, with over twice the bytes, on full access links.
- A pole with at most 10 viewers takes 4% of a core, and one with 150 or more 12%. A Cortex-A53 is assumed to be 8 to 17% of such a core, so **a full pole has little or no CPU to spare,** and relaying alone takes a quarter to a half of it.
- Only 24 of the 400 poles wrote video: three for each camera, at 0.9 MB/s. These disks sync in under 1 ms, so the disk shares do not hold for an SD card.
- The median pole's peak RSS was 294 and 302 MB, with a cache of 256 MiB.

## Why the last ones were last

Each arrival has the first cause that applies. The ranges are over the three seeds.

| | all arrivals | slowest 10% | slowest 1% | slowest 0.1% |
| --- | --- | --- | --- | --- |
| the viewer changed poles in the last 4 s | 7% | 32 to 35% | **69 to 86%** | 78 to 82% |
| most of the time passed before its pole's first viewer had the segment | 70 to 74% | 32 to 38% | 3 to 8% | 1% |
| it waited at a pole whose access channel is over 70% busy | 10 to 16% | 16 to 24% | 8 to 16% | 9 to 10% |
| it waited at another pole | 7 to 9% | 6 to 11% | 3 to 8% | 7 to 12% |

Of the 38 sessions that were not good on seed 6001, 31 were the main stage's, and 18 were at one pole.

## What follows

1. **The typical viewer waits, in its own buffer, for a tail that is not its own.** Three quarters of the slowest 1% had just changed poles, and the backbone explains under a tenth of them.
   The expectation was that a busy backbone makes the tail; it makes the median. So a delay for each viewer, and a faster resumption at the new pole, come before a faster backbone. Only parts shorten the 2 s of capture.
2. **The backbone is busy, so it needs less to do.** It sets the picture: 62% of the played segments have only the base layer, while the median access channel is idle 94% of the time.
   Collisions are 3% of its airtime, so better coordination gains little. Each pole gets its own copy of what its neighbours already heard, which overhearing removes.
3. **About 40 access radios are over half busy, and the rest are nearly idle.** Viewers are limited by how the crowd is spread, not by the sum of the radios.
4. **CPU is the next limit, and no controller sees it.** Over half of it is in the kernel. Capture will add up to 6,000 frames a second.

## After the first controls of overload

Backbone admission, slower repetitions and the reserve for roaming viewers act only on full channels, so the tables above still hold for festival-full.
17f5ef79 and 4b27d3a9 ran alternately on one idle host, on the new seeds 7001, 7002 and 7003.

| scenario | good sessions before | after | kbps before | after |
| --- | --- | --- | --- | --- |
| festival-full | 0.9987, 0.9991, 0.9995 | 0.9988, 0.9990, 0.9994 | 578, 601, 567 | 574, 597, 580 |
| festival-1000 | 0.999, 1, 1 | the same | 1,820, 1,761, 1,744 | 1,900, 1,865, 1,772 |
| main-stage | 0.991, 1.000, 0.999 | 0.993, 0.999, 0.999 | 444, 453, 458 | 450, 446, 471 |
| open-field | 1, 0.999, 1 | 0.998, 1, 0.999 | 762, 734, 750 | 761, 779, 756 |
| jammed-bridge | 1, 1, 0.997 | the same | 619, 604, 688 | the same |
| open-festival | 0.33, 0.40, 0.40 | 0.88, 0.84, 0.86 | 216, 237, 234 | 289, 287, 288 |
| many-cameras | 0.56, 0.61, 0.54 | 0.95, 0.95, 0.96 | 254, 264, 258 | 293, 294, 295 |
| festival-long-tail | 0.71, 0.70, 0.81 | 0.92, 0.92, 0.93 | 318, 315, 328 | 322, 330, 316 |
| arrival-burst | 0.39, 0.37, 0.38 | 0.52, 0.51, 0.54 | 273, 263, 261 | 286, 289, 285 |
| overloaded-backbone | 0.31, 0.32, 0.28 | 0.64, 0.63, 0.60 | 161, 176, 147 | 236, 236, 238 |
| settled-crowd | 0.931, 0.931, 0.953 | 0.964, 0.968, 0.979 | 538, 560, 556 | 561, 577, 550 |
| overfull-poles | 0.25, 0.24, 0.28 | 0.47, 0.47, 0.46 | 154, 155, 156 | 154, 154, 150 |
| **replay-storm** | 1.000, 0.999, 0.997 | 0.999, 0.999, 0.997 | 934, 944, 937 | **834, 877, 933** |
| **peak-faults** | 0.998, 0.997, 0.998 | **0.995, 0.994,** 0.998 | 1,958, 1,965, 1,854 | 1,928, 1,902, 1,928 |
| **long-range** | 0.999, 1, 0.995 | 0.999, **0.991,** 0.999 | 322, 327, 315 | 319, 315, 317 |
| **jam-detour** | 1, 0.963, 0.999 | **0.963, 0.930,** 0.999 | 1,493, 1,699, 1,773 | 1,572, 1,697, 1,655 |

The four bold rows are worse on some seeds, and their causes are not traced. Three seeds cannot separate them from noise, least of all on jam-detour, where one run in three fails either way.
A cache of 128 MiB in place of 256 changed no figure of festival-full, but its 120 s hardly fill either, so that says nothing about hours of replays.

## With overhearing

festival-full on seed 11, at the same delay of 6.92 s: 0.9996 good sessions at 816 kbps. The linear programme now allows 1,453 kbps at 50% busy, and 1,583 with an ideal schedule.

| seconds | half | 90% | 99% | last |
| --- | --- | --- | --- | --- |
| publication to a pole, base layer | 0.23 | 0.49 | 1.18 | 4.89 |
| the same, layer 1 | 0.61 | 1.08 | 2.21 | 3.32 |
| publication to the first viewer of a pole | 0.97 | 1.67 | 2.61 | 4.86 |
| publication to a viewer | 1.07 | 1.81 | 2.88 | 5.74 |
| in the viewer's buffer | 3.79 | 4.36 | 4.70 | 5.30 |

| share of a pole's time | half | 90% | busiest |
| --- | --- | --- | --- |
| backbone: channel busy | 0.48 | 0.56 | 0.65 |
| access: channel busy | 0.13 | 0.71 | 0.83 |

Base layers arrive as early as before, and take 24% of the backbone's airtime in place of 38%. Segments reach viewers 0.3 s later, since 54% of them have enhancement layers, against 38%.
Two thirds of the slowest 1% had just changed poles. The backbone is as busy as before, and the busiest tenth of the access radios went from 0.54 to 0.71: [both now limit the picture](overhearing.md#result).

## What withholds the next layer

festival-full on seed 1101, at 38ae53e0 and at d0cbddac. The second has [the new allocation](layer-allocation.md), and also the adaptive delay, earlier steering and standing requests.
A throwaway trace printed every flow's ceiling and its cause every 2 s. Where the mesh set a browser's layers, the first hop upstream with that ceiling gives the cause.

| | before | after | limit |
| --- | --- | --- | --- |
| kbps | 779 | 1,012 | about 1,450 at 50% busy, for the earlier choice of poles |
| good sessions | 0.9981 | 0.9985 | |
| median delay, s | 7.02 | 5.21 | |

| share of the viewers' time | before | after |
| --- | --- | --- |
| its own radio is full | 60.1% | 53.2% |
| its own radio: a hold-down after a drop | 5.8% | 4.4% |
| the backbone's price | 20.5% | 13.3% |
| a full backbone queue | 0.6% | 0.8% |
| a backbone hold-down after pauses; after the price | 1.2%; 0 | 2.2%; 0.9% |
| a higher ceiling is on its way | 1.4% | 2.3% |
| the layer was granted and not received | 1.7% | 2.9% |
| the first 6 s at a pole | 3.3% | 4.9% |
| nothing: it has all layers | 5.4% | 15.2% |

| seconds | before: half | 90% | 99% | last | after: half | 90% | 99% | last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| tap to picture | 0.17 | 1.05 | 1.50 | 14.3 | 0.04 | 0.36 | 1.33 | 4.37 |
| publication to a pole, base layer | 0.21 | 0.45 | 1.57 | 5.37 | 0.21 | 0.48 | 0.86 | 4.22 |
| the same, layer 1 | 0.61 | 1.17 | 1.79 | 3.48 | 0.50 | 0.98 | 1.69 | 3.39 |
| the same, layer 3 | 1.12 | 1.63 | 2.22 | 3.46 | 0.87 | 1.48 | 2.77 | 3.75 |
| publication to a viewer | 1.15 | 2.04 | 3.15 | 6.06 | 0.88 | 1.73 | 2.90 | 5.50 |
| in the viewer's buffer | 3.84 | 4.42 | 4.79 | 5.81 | 2.29 | 3.95 | 4.52 | 5.87 |

| backbone airtime, s | base layers | layer 1 | layer 2 | layer 3 | requests | control | all | busy: half, 90% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 243 | 227 | 198 | 157 | 91 | 42 | 958 | 0.44, 0.52 |
| after | 254 | 203 | 214 | 247 | 77 | 46 | 1,041 | 0.50, 0.56 |

Both times, about 52% of that airtime delivers frames, 26% is overhead, 9% is lost, 8% is failed handshakes and 3% collides.
Of the slowest 1% of the arrivals, 39% had just changed poles (before: 56%), and 44% waited mostly for the mesh (36%).

1. **The crowds' radios are the limit now.** Each pole with over 50 browsers delivers 58 to 64 Mbit/s of video, of the roofline's 87, at a busy ratio of 0.7 to 0.8. Poles with under 25 deliver 13 Mbit/s.
   Over a fifth of the viewers are at poles with 150 or more, and get little beyond the base layer.
2. **The crowd's arrival still costs about 30 s.** Viewers receive 516, 663 and 947 kbps in its first three periods of 10 s, and then about 1,120.
   The idle site grants every layer to the first viewers, and the pauses that follow hold a quarter of the viewers down in the second period.

## All mechanisms together

festival-full at 0b553110, on seed 10001: 0.9986 good sessions. Of the played segments, 40% have one layer, 26% two, 17% three and 17% four.

| | measured | limit | how the limit was counted |
| --- | --- | --- | --- |
| picture | 1,056 kbps | 1,461 at 50% busy, 1,578 with an ideal schedule | `bench/roofline.py`, with overhearing |
| camera to screen, median | 5.08 s | 3.8 s with whole segments | as in the first table |

| seconds | half | 90% | 99% | last | count |
| --- | --- | --- | --- | --- | --- |
| tap to picture | 0.05 | 0.49 | 1.49 | 5.02 | 18,122 |
| publication to a pole, a block of layer 0 | 0.21 | 0.53 | 0.90 | 2.60 | 11,100 |
| publication to a pole, a block of layer 1 | 0.49 | 1.00 | 1.61 | 2.55 | 11,990 |
| publication to a pole, a block of layer 2 | 0.63 | 1.17 | 1.68 | 2.91 | 12,269 |
| publication to a pole, a block of layer 3 | 0.89 | 1.48 | 1.99 | 2.64 | 11,714 |
| publication to the first viewer of a pole | 0.77 | 1.43 | 2.04 | 3.52 | 66,489 |
| from that viewer to each viewer of the pole | 0.16 | 1.04 | 1.97 | 4.67 | 299,056 |
| publication to a viewer | 0.94 | 1.81 | 2.70 | 5.44 | 299,056 |
| in the viewer's buffer | 2.08 | 3.27 | 4.35 | 5.25 | 285,103 |

| share of a pole's time | half | 90% | 99% | busiest | poles |
| --- | --- | --- | --- | --- | --- |
| backbone: sending | 0.02 | 0.05 | 0.08 | 0.09 | 400 |
| backbone: channel busy | 0.47 | 0.55 | 0.61 | 0.61 | 400 |
| access: sending | 0.17 | 0.69 | 0.76 | 0.76 | 400 |
| access: channel busy | 0.19 | 0.75 | 0.83 | 0.84 | 400 |

| share of the airtime | delivered | broadcast | overhead | lost | collided | failed_handshakes | base layers | requests | control |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| backbone | 52.8% | 2.2% | 25.2% | 8.7% | 3.0% | 8.1% | 24.4% | 7.0% | 4.5% |
| access | 68.0% | 0.1% | 13.2% | 12.0% | 0.8% | 5.9% | 30.1% | 8.3% | 0.9% |

| arrivals | all | slowest 10% | slowest 1% | slowest 0.1% |
| --- | --- | --- | --- | --- |
| the viewer changed poles in the last 4 s | 8% | 23% | 46% | 60% |
| most of the time passed before its pole's first viewer had it | 69% | 38% | 20% | 9% |
| it waited at a pole whose access channel is over 70% busy | 20% | 29% | 22% | 18% |
| it waited at another pole | 4% | 10% | 12% | 13% |

Both figures are within 1.4 times their limits. A base layer reaches 99% of the poles in 0.9 s, and the top layer in 2.0 s. With base layers alone the median delay is 3.9 s, and with an unlimited backbone 3.8 s, so
**waiting for enhancement layers on a busy backbone is what stands between 5.1 and 4.5 s** ([the attempts](delay-against-picture.md)). An unlimited backbone also plays 1,627 kbps, against 1,046.

1cce79a and 0b553110 ran alternately on one idle host, on seeds 10001 to 10003:

| | good sessions before | after | kbps before | after | delay before | after |
| --- | --- | --- | --- | --- | --- | --- |
| festival-full | 0.9996, 0.9992, 0.9992 | 0.9986, 0.9983, 0.9988 | 566, 549, 592 | 1,056, 1,073, 1,046 | 6.9 | 5.08, 5.07, 5.22 |
| festival-1000 | 0.999, 1, 0.999 | 0.999, 0.999, 1 | 1,916, 1,899, 1,749 | 2,322, 2,288, 2,274 | 6.9 | 4.66, 4.63, 4.75 |
| main-stage | 0.996, 1.000, 1.000 | 0.998, 0.997, 0.999 | 431, 454, 423 | 641, 672, 658 | 6.9 | 5.25, 5.09, 5.46 |

On festival-full, the backbone carried data for 882, 857 and 902 s before, and for 890, 912 and 928 s after. So a second of its airtime delivers 1.7 to 1.85 times the video, where the aim was 2.

The first release, a38940c, has only nodes and the `lab` profile. It ran alternately with db3282f8 in that profile, each in its own simulator, on the same seeds:

| | good sessions, a38940c | db3282f8 | kbps, a38940c | db3282f8 |
| --- | --- | --- | --- | --- |
| festival-full | 0.940, 0.951, 0.955 | 0.998, 0.995, 0.999 | 438, 440, 453 | 664, 639, 621 |
| festival-1000 | 0.974, 0.976, 0.972 | 1, 1, 1 | 1,330, 1,317, 1,284 | 1,433, 1,481, 1,288 |

a38940c had 12, 83 and 18 violations of `base_priority` on festival-full, and db3282f8 none.

**Generated sites became worse while the scenarios improved.** Nobody had run `bench/site_sweep.py` since 77ede3e, which was the mistake. The last two columns ran alternately; the first is of other sites. The cause was not traced.

| of 100 sites, with browsers | 77ede3e, seeds from 9101 | db3282f8, seeds from 10001 | 0b553110, the same |
| --- | --- | --- | --- |
| reach 0.99 | 96 | 84 | 78 |
| are below 0.95 | 1 | 6 | 11 |
| pass their control run | 91 | 76 | 67 |
| have at most one herd swing | 84 | 38 | 36 |
