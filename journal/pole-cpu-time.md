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
