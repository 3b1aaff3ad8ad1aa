# A pole that is short of CPU reads its sockets before its timers

**Problem.** With 200 pages and 8 relayed feeds on 6.4% of a core, a pole received up to 207 Mbit/s where it needed 29, and its socket dropped most of that. Every entry into the node
ran the due timers first, and a socket gave up 16 datagrams for each turn of the loop. So requests timed out with their replies in the socket, and were repeated.

**Roofline.** The pole receives 3,100 packets a second and sends 100 Mbit/s. At 1.0 µs to hash a packet, 0.07 µs for each of about 25,000 copies and 0.1 µs for each half of a batched socket call, that is
under 1% of a core. It uses 15%, half of it in the kernel, where the benchmark's virtual links also charge the sender for delivery.

**Change.** If the earliest timer is between 3 ms and 1 s overdue, the loop first empties its UDP sockets, up to about 1,000 datagrams each, at the present time. A loop that keeps up
is unaffected. After a longer stall the timers still run first, because one of them detects a pause, and the pole must not answer from its old records. Reading at the old time
was rejected: it would shorten the measured round trips and the next timeouts.

`bench/pole/pole_load.py --pole-core N --pole-nice 12`, alternately, at a load average of 60 to 110 from work at idle priority:

| | good of 200 | frozen | received, Mbit/s | socket drops a second | relayed layers |
| --- | --- | --- | --- | --- | --- |
| before | 4, 8, 103 | not counted, 178, 49 | 185, 104, 207 | 13,900, 7,600, 15,400 | 1.5, 1.4, 1.8 |
| after | 84, 73, 62 | not counted, 0, 0 | 29, 29, 29 | 0 | 3.9 |

With a whole core, one run each had 200 good sessions, at 15.3% of the core before and 15.7% after.

**The target of 180 good sessions is missed.** Those who start now play, but in the last two runs 40 and 80 never started, and 87 and 58 took over 2 s. The pole spends its CPU on relaying all four layers, because no
controller sees the CPU. The loop's lag is the signal that they need.

**The profile with a whole core.**

| | share |
| --- | --- |
| two scans of the response queue, which held about 1,100 thumbnails; since removed | 18% |
| sending datagrams, with their delivery | 16% |
| `epoll_wait` and task switches | 9% |
| sending on TCP | 8% |
| receiving datagrams | 2% |
| SHA-256 | 2% |

At 6.4%, half of the system calls were the gateway's readings of the CPU clock and of its sockets' queues. The loop and the datagram sockets have no large item left.

**What did not help at 6.4%.** Without the two scans there were 63 and 50 good sessions. Accepting up to 64 connections in a turn, in one run that also had other changes, gave 0: more pages
got in, and 158 froze. The slow accept is at present the only admission control by CPU.

## Memory

A pole's default cache was 256 MiB, so it could never stay within 256 MB. Peak RSS with 800 pages:

| `cache_mb` | `max_connections` | MiB | pages that could not connect |
| --- | --- | --- | --- |
| 160 | 7,168 | 292 | 0 |
| 128 | 7,168 | 270 | 0 |
| **128** | 4,096, the default | 227 | 233 |

The default is now 128. **A pole still turns pages away,** because each page holds about six connections for thumbnails that wait behind video; more connections would cost the memory again.
The scenarios' default stays 256, and what the smaller cache costs in replays has not been measured. The unit's limit is 85% of the host's memory, so that it also suits a larger host with a larger cache.
