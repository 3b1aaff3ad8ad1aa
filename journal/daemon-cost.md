# The daemon's CPU time and memory

**Method.** `bench/forwarding/run --nfd DIRECTORY` runs Ridgecast and NFD 24.07 alternately. One source
serves about 100,000 Data packets of 1,200 bytes over UDP. One generator asks the forwarder for each on its
Unix socket, 64 at a time, and compares every byte. The first pass misses and the second hits. Ridgecast
verifies each packet and NFD does not.

**Roofline,** for each packet: SHA-256 1.0 µs, one copy 0.09 µs, and half of a batched send and receive,
0.11 µs on UDP and 0.14 µs on a Unix socket. So a miss cannot exceed about 750,000 packets for each
CPU-second, nor a hit, which needs no hash, about 4,500,000.

Median (range) of three runs on a 32-core EPYC virtual machine with a load average of 40 to 58:

| | first version, one run | second | NFD |
| --- | --- | --- | --- |
| Interest, miss, for each CPU-second | 139,000 | 188,000 (173,000 to 204,000) | 18,200 (17,400 to 21,600) |
| Interest, hit | 295,000 | 583,000 (555,000 to 605,000) | 32,600 (31,700 to 36,500) |
| block request from a pole, miss | 121,000 | 229,000 (193,000 to 241,000) | |
| block request from a pole, hit | 856,000 | 903,000 (659,000 to 1,075,000) | |
| RSS for each cached byte | 1.07 | 1.07 | 4.20 |
| RSS for each pending Interest | 780 | 348 | 3,153 |
| idle RSS, MB | 13.2, with no gateway | 15.3 | 17.5 |
| 250 kB over five hops at 40% loss, s | 0.30 | 0.39 (0.33 to 0.41) | 4.60 (4.56 to 4.77) |

The five-hop time is wall time through five Python relays, so it follows the host's load, which was about
20 for the first version. The changes between the columns were not measured one by one.

**Profile of the first version's misses.** The kernel took 40 to 50%: waking the receiving process and
switching tasks 15%, and much of the rest page faults while the cache first fills. Hashing took 20%. Its
hits decoded each Data packet again, copied names, and sent the first window of each layer through the PIT.

**The second version's idle memory.** Of 15.1 MB, 2.3 MB is the daemon's own data. The rest is
mapped code, which the kernel maps 64 kB at a time: libcrypto 4.1, the daemon 2.7, libstdc++ 1.7, libc 1.5
and SQLite 1.3.

| option | idle RSS, MB | verdict |
| --- | --- | --- |
| as built | 15.1 | |
| `--gc-sections` | 14.7 | Too small to matter. |
| that, with static OpenSSL and SQLite | 13.8 | The guess was a saving of 2 MB or more. Poles would stop getting Debian's security updates. |
| `MADV_DONTNEED` on all code after start-up | 8.5 | It meets the number and shows the idle working set, but frees nothing: the pages stay in the page cache, where they were already reclaimable. |

## Third version

Three alternating runs, at a load average of 14 to 22:

| | Ridgecast | NFD 24.07 | ndnd 1.5.3 | target |
| --- | --- | --- | --- | --- |
| hits for each CPU-second, thousands | 734 (639-938) | 33 (32-34) | 63 (55-67) | 10 times ndnd: met, 11.6 |
| misses, full cache | 310 (283-324) | 18 (17-19) | 26 (20-32) | the same: met, 11.7; one run had 8.8 |
| misses, empty cache | 232 (232-243) | 19 (18-20) | 27 (24-28) | the same: **missed**, 8.5 |
| memory for each cached byte | 1.07 | 4.19 | 4.48 | 1.25 |
| bytes for each pending Interest | 237 | 3,153 | 1,251 | 256 |
| idle RSS, MB | 9.2 (9.1-9.4, five later runs) | 17.5 | 11.4 | 10 |
| 250 kB over five hops at 40% loss, s | 0.35 (0.30-0.39) | 4.74 (4.63-4.96) | no link repair | 0.33: met on an idle host only |

ndnd 1.5.3 is now measured too, built without its Badger store,
which the forwarder does not use. The guess was that it is 1.1 to 1.2 times as fast as NFD. On one core it
is 1.4 times for misses and about twice for hits, which moved the target.

**Idle memory.** One touched byte makes 64 kB resident, so what counts is how widely start-up code is
scattered. Static linking alone had saved little because libstdc++ stayed shared, and because OpenSSL touches
nearly all of itself to register its provider and error texts.

| step, each on top of the last | idle RSS, MB |
| --- | --- |
| second version | 15.3 |
| static OpenSSL, SQLite and libstdc++; header-only fmt, spdlog and toml++; no prometheus-cpp; `--gc-sections` | 11.6 |
| HMAC and key files without OpenSSL's provider | 11.2 |
| no OpenSSL error texts or configuration; GNU ld | 10.5 |
| packed relocations | 9.9 |
| static libnl | 9.6 to 10.1, as the code grew and with the address layout |
| web pages read on their first request | 9.1 to 9.4 |

From 9.9, one shared library costs: libstdc++ 1.5 MB, OpenSSL 1.4, SQLite 0.4. All of them shared gave 12.7.
A fixed load address would save the relocations, but gives up address randomisation, and was not tried. The
static OpenSSL exports a `gf_mul`, which replaced ISA-L's and crashed each phone at its first decoding,
until `--exclude-libs`.

**Packets for each CPU-second.** The host's load moved these by a factor of two, so each row compares
alternating runs, or shares of one profile.

| change | effect | verdict |
| --- | --- | --- |
| fetch one segment ahead of a sequential reader | the PIT leaves the profile; a quarter fewer wake-ups for misses | Kept. |
| prefetch the packet after next into the CPU's cache | copying falls from 15% of a hit to 3% | Kept. |
| predict a chunk's name from the last one | parsing and hashing the name fall from 8% of a hit to 1% | Kept. |
| no pause in the loop after a local client's packet | hits 574,000 to 926,000; misses with a full cache 290,000 to 344,000 | Kept. During the pause the client's core halted, and waking it was costly. |
| transparent huge pages for the heap | misses 139,000 to 92,000 under `perf` | Clearing fresh huge pages took 45% on this virtual machine. |
| `MADV_POPULATE_WRITE` when the heap grows | 3%, within the noise | It would help only until the cache is full. |

**Five lossy hops** had regressed from 0.39 s to 3.0 s unnoticed. A wire waited for 12 round trips, so that a
poll would not cross data on the uplink. Now it learns whether requests are lost. Starting from "lossless",
the first segment took 1.5 to 2.8 s; starting from "lossy" it takes 0.4 to 0.7 s.

**`relay_cpu_peak`.** The guess was that wake-ups dominate: `perf record -p` gave task switches 39%. That was
perf's own cost; sampling whole CPUs gives 10%, and a flat profile. festival-1000 cut to 64 s, one run each:

| pair of runs | wake-up interval | `relay_cpu_peak` | p99 lag, ms |
| --- | --- | --- | --- |
| A | none | 0.087 | 4.9 |
| A | **1 ms** | 0.080 | 4.9 |
| B | 1 ms | 0.087 | 5.4 |
| B | 2 ms | 0.072 | 9.4, with more contention on the host |

2 ms still misses 0.05, and with the radio's own delay it would use up the 3.5 ms in the driver's queue.

On seeds 101 to 103 it was 0.077, 0.075 and, on another host, 0.112. The profile of commit d7560b6:

| the busiest pole's work | share |
| --- | --- |
| socket calls and wake-ups, in the kernel | 29% |
| coded broadcasts | 10% |
| ECDSA, mostly signing broadcasts | 8% |
| copies and allocation | 8% |
| the disk's threads | 5% |
| SHA-256 | 3% |

## Fourth version

Idle RSS had grown unnoticed to 11.9-12.3 MB. The daemon shares a module with the survey reader, whose shared pugixml loaded a
second libstdc++, although `--gc-sections` had removed every call to it. Linking its archive instead gave 10.6-10.8, and a test
now checks the daemon's libraries. Of what remains, 7.1 MB is the program's own mapped code and constants.

## Shuffled cache hits

The benchmark asked only in order. An Interest for a cached segment outside the 16 MiB of held segments started a whole fetch, and
`CachedSegment::to_segment` copied a reference to each of 630 packets to serve one. The reader now takes the one packet from the content store.
Thousands of hits for each CPU-second, in alternating runs at a load average of 22 to 34:

| comparison | in order | shuffled |
| --- | --- | --- |
| c3ac295 | 921, 798, 924 | 36, 43, 47 |
| direct read | 934, 854, 786 | 361, 354, 362 |
| direct read, in a later series | 1,097, 1,574, 1,322, 1,214 | 391, 377, 363, 355 |
| and prefetch ahead only after a consecutive name | 1,185, 1,235, 1,427, 1,014 | 444, 452, 398, 363 |

After the first change, 62% of the time was in two short functions that wait for memory, one of them with 23 prefetches of a packet that
nobody asked for. A direct read must count as a use of the segment, but only its first chunk does, or one reader would count as 630 requests.

Against NFD 24.07 in one invocation at a19dca4, hits are 39 times as fast in order (1,239,000 to 31,900) and 20 times shuffled (508,000 to 25,600).
