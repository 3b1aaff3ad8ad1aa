# A loaded pole's CPU time and memory

**Roofline.** The pole receives 2,600 packets a second, relays as many and sends 6,300 TCP segments. A hash for each packet received and a copy for each one sent are under 0.5% of a core.
The benchmark's links take one packet at a time, and the kernel charges the sender for the bridge and the receiver's stack.

Samples of 0.25 ms in 20 s. The first column had much steal time, which merges wake-ups, so compare only its rows for TCP.

| | 4759d74b | after |
| --- | --- | --- |
| delivery through the bridges, and interrupts | 4,739 | 4,827 |
| `sendmmsg` and `recvmmsg` | 1,270 | 1,723 |
| `epoll_wait` | 378 | 1,276 |
| TCP `sendmsg` | 1,115 | 996 |
| `getsockopt`, `setsockopt`, the CPU clock | 539 | 187 |
| user space: Beast and Asio; the gateway | 898; 607 | 704; 319 |
| all | 15,532 | 16,519 |

Under `strace`, which stands for a slow CPU, the old pole made 2,607 `ioctl` and 1,769 `getsockopt` calls for 44 writes: each new response polled every socket in flight.

**Changes.** They were not measured one by one.

- A WebSocket frames its own messages and writes a whole segment with one `sendmsg`. Beast still reads, and its control frames join the same queue.
- A socket's readings are shared for 10 ms, and an empty socket needs none.
- Connections are counted by address, where each accept had scanned all of them. The fragment cache is searched from its newest entry.

**Result: 16.6% of a core (14.6 to 18.2) against 20.2% (19.7 to 20.9) at 1cce79a. The target of half is missed.** What stands in the way:

| | share | next step |
| --- | --- | --- |
| the bridges and the UDP calls | 40% | measure on a real radio; batches and segmentation offload are already used |
| about 870 wake-ups a second | 8%, and cold caches | put pages' polls on a 10 ms grid, while a radio's polls stay exact |
| scans of all flows and waiting responses | about 7% | running sums in `FlowTable` and `ResponseQueue` |
| `malloc` | 4% | |

The same code uses 4.7% for the base layers alone when it is short of CPU and wakes 120 times a second, which suggests that batching is worth more than the profile shows.

## 800 pages

Each waiting thumbnail held its own copy of the key frame; now all share one. At 4,096 connections, a new client replaces a spare connection of the largest one.
Peak RSS fell from 227 MiB, with 233 pages turned away, to 178 MiB with none. A limit of 7,168 was rejected, since a larger crowd would only reach that too.

## arm64

A program that links Debian's arm64 `libcrypto.a` and ISA-L as the daemon does, with the daemon's calls, ran under `qemu-aarch64 -cpu cortex-a53 -d in_asm`. It executed `sha256_block_armv8`
with `sha256h` instructions, and the NEON `tbl` instructions of the erasure code. The package itself was not built for this check.

## Commands

docs/daemon-benchmarks.md has the times. The worst gap is the start: 0.1 s to load 224 libraries, for a job of milliseconds. **It is not fixed.** Loading FFmpeg on demand needs a stub for each function,
or a second program for the media commands, which changes the package and how `emulate` finds its programs.

It was fixed later with a stub for each function (`apps/ridgecast/ffmpeg_stubs.cpp`): 107 ms became 11, and 226 libraries 22. A second program was rejected, because `lineup`, `simulate` and others need a codec only with some arguments.

## A second attempt at half, with capture

The benchmark's pole now overhears 1,800 foreign symbols a second; their filter runs at the sender's cost. In a second it makes about 570 `sendmmsg` calls of four packets, 800 `recvmmsg`, 2,500 `epoll_wait`,
1,300 `ioctl` and 1,050 `sendmsg`, the last for only 100 segments. Each variant ran three times for 20 s on an idle host, beside the others.

| one change from the first row | % of a core | wake-ups a second | kept |
| --- | --- | --- | --- |
| none | 19.5, 17.8, 17.1 | 1,030 | |
| no capture | 18.4, 16.5, 16.1 | 900 | it costs 1.1 points, so a narrower filter would gain at most 6% |
| **a send buffer of 416 KiB for pages** | 17.0, 15.7, 16.3 | 860 | yes |
| a wake-up each 3 ms | 16.1, 15.4, 15.0 | 360 | no: the radio's queue holds 3.5 ms, which these links do not show, and an emulated site would exceed its lag |
| jemalloc | 18.2, 16.5, 16.9 | 1,040 | no: 13 MB more |
| those three | 14.8, 13.1, 13.4 | 365 | |
| the benchmark's access link takes GSO packets | 14.9, 13.6, 13.5 | 940 | no: it changes the benchmark, not the pole |

**Half is missed:** 16.3% with capture against the 20.2% that 1cce79a had without it on another host. The new runs of 1cce79a beside these are void, because none of its pages started under today's benchmark; the cause was not traced.
The kernel has 10 of the 16 points, about half of them delivery through the bridges. Even with no time in user space the pole would only reach the target, and the three changes together leave 13.4.
The largest items in user space are the scans of `ResponseQueue::find_min_slack` (about 4%), `malloc` (3.5%), `FlowTable::compute_upstream_bids` and `StationLedger::has_departed` (1.2% each). None was changed.
The next real gain is a long wake-up interval while no radio's queue waits for a refill. The arm64 check above was not repeated on the package.

## A third attempt, and the package on arm64

The earlier runs of 1cce79a were void because today's page cannot play at its gateway. With its own page's modules it runs. The host was busy, so only the ratio counts, and there is only one alternating pair.

| `pole_load.py --capture-rate 0` | % of a core | of which kernel | good of 200 |
| --- | --- | --- | --- |
| 1cce79a; in brackets, a run half an hour earlier | 27.2 (26.1) | 13.9 (12.4) | 200 (200) |
| df46c06d | **15.8** | 9.8 | 197 |

That is 0.58, before capture adds its 1.1 points, so **half is still missed.** The three bad sessions froze, as did four in a profiled run; the access link is full here and the delay is now short, but the cause was not traced.

A media file is now built from views of its payloads, with three copies in place of five and no allocation for each frame. Building files was 8% of a pole's time in the festival; its gain was not measured by itself.
Packets in slabs, jemalloc and `mmap` for files were within 7% of each other on 400 poles ([real-site.md](real-site.md#memory-again)).

| 12,830 samples with capture, after that change | share | least that this benchmark allows |
| --- | --- | --- |
| `sendmmsg`, and the bridge and the receiver's stack inside it | 25% | the same: it is batched and segmented already |
| the access link's timer, and TCP `sendmsg` | 13% | the same, while the link takes one packet at a time |
| wake-ups and `epoll_wait` | 9% | 3%, at a wake-up each 3 ms, which the radio's queue does not allow |
| `recvmmsg` | 6% | the same |
| other kernel time | 8% | |
| user space | 39% | 3%: SHA-256 and one copy |

**What stands in the way:** half of 1cce79a is 13.6 points here, and the kernel alone takes 9.8. User space would have to fall from 6.0 to 3.8 without capture, and to about 3 with it, but its profile is flat:
the largest items are steps through trees (1.9% of all), SHA-256 (1.7%), `malloc` (2.2%), and three scans in the cell (3.2% together).

**arm64.** `scripts/package arm64` built db3282f8's package. Its `ridgecastd` ran as two poles of an emulated site under `qemu-aarch64 -cpu cortex-a53 -d in_asm`, and each executed `sha256h`, `sha256h2`, `sha256su0` and `sha256su1`,
and the NEON `tbl` instructions of the erasure code. Over a tunnel it executes no `tbl`, because only shared links carry repair symbols.
