# Simulator structure and speed

**Problem.** festival-1000 must run at 3x real time and festival-full in 10 minutes, with a history that
does not depend on the thread count.

**Structure.** Carrier sense couples neighbouring radios within 9 µs, which leaves no useful lookahead
for splitting one channel across threads. The radio-to-node delay of 1 ms does: nodes run a window in
parallel, then the 13 channels do. Each channel is serial and has its own generator, and takes its input
sorted by time and node, so the division of nodes among threads cannot matter. oneTBB runs both phases;
with work stealing, an idle thread that loses its core holds up no barrier.

Three choices keep the model cheap in crowds. They were made at the start and not timed separately:

- A link's fades are a two-state Markov process, sampled in closed form only when a frame crosses it,
  and forgotten after 14 mean fade lengths.
- A transmission's end is known at its start, so carrier sense touches each neighbour once.
- A paused countdown's event stays in the heap and is moved only when it fires.

**Profile.** festival-1000 on one thread was flat: no function above 4.5%, OpenSSL 12%, libc (mostly
malloc) 11%. The top entries were the first reads of a frame or a table, which points to cache and TLB
misses. The first 70 s of festival-1000, five allocators side by side on a busy 32-core host, one run each:

| allocator | 1 thread, s | 4 threads, s |
| --- | --- | --- |
| glibc | 62.2 | 38.2 |
| glibc, huge pages | 52.5 | 37.5 |
| jemalloc | 56.2 | 35.2 |
| mimalloc, huge pages | 51.5 | 35.3 |
| **jemalloc, huge pages** | **47.0** | **34.2** |

All ten histories were byte-identical. `ridgecast` links jemalloc; the daemon does not.

Prefetching an aggregate's frames and writing the history on another thread, timed only together, took
the CPU time of a 50 s run from 29.4 and 34.8 s to 27.5 and 30.8 s, which is within that host's noise.

**What is left.** festival-1000 runs at 4.9x real time on 10 threads and festival-full in 182 s on 32. On
a busy host, a third of festival-full's CPU time was the kernel's and oneTBB's, waiting between phases.

## Browsers

With persistent TCP and power save, the profile of festival-full was flat again: carrier sense and neighbour lists 9%, timers 8%, and about 10% for passing
TCP frames through the node's link layer, the auditor and a checksum. Four changes, timed only together:

- An idle browser runs no node.
- A browser's radio senses the channel only from when it has a frame until its next countdown ends, and reads the transmissions in progress when it starts.
- TCP frames go from the driver to the TCP model, which is also what Linux does.
- Timers sit in a 4-ary heap that holds their keys, not in an intrusive tree.

| first 45 s, one thread, side by side on a busy host | before | after |
| --- | --- | --- |
| festival-full, CPU-seconds and peak memory | 130, 1.59 GB | 99, 1.23 GB |
| festival-1000 | 39 | 29 |
| main-stage, five seeds | 26 to 34 | 21 to 25 |

The second change alters the order of random draws, so histories differ. Over four seeds of main-stage, the collision ratio of the phones' frames was 0.132
before and 0.131 after, and the pole's airtime 1,596 and 1,589 s. Good sessions on five seeds ranged from 0.24 to 0.36 before, and from 0.26 to 0.34 after.
No function is above 2.7% now. The top entries are first reads of a frame, which has two heap blocks.

## CPU time in the field profile

The first 50 s of festival-full took 265 CPU-seconds on four threads: 26% in the testbed, about 12% spinning, under 1% for the history's
JSON, and most of the rest in the nodes. It made 110 million broadcast deliveries, and the top entries were all first reads of a
phone's state. The trials below ran on a host whose 32 cores were all busy, where one binary varied by up to 30%. "Quarter" is
100 poles and 7,500 phones for 32 s. Every history stayed byte-identical.

| change | quarter, one thread, CPU-seconds in three rounds side by side |
| --- | --- |
| before | 41.8, 42.3, 41.4 |
| one notification for a shard's receivers, no inbox copy, and a cache of checked digests (dd5083c) | 35.7, 43.8, 36.6 |
| and prefetching of the radios that sense a transmission (2704fac) | 37.0, 39.7, 36.3 |

Together they save about 10%. The second step is within the noise here; in the profile it took carrier sense from 3.8% to 1.7%. It
also fixed a prefetch of the first step that took the address of a reference member, and so loaded the line that it was meant to prefetch.

**Threads that sleep (0986410, reverted).** A pool that woke only as many threads as the previous phase had work for, against oneTBB, on four threads:

| | oneTBB, CPU / wall s | sleeping pool |
| --- | --- | --- |
| festival-1000, 55 s | 48 / 15, 40 / 11, 50 / 21 | 40 / 24, 34 / 18, 42 / 24 |
| quarter | 57 / 18, 71 / 29 | 48 / 21, 54 / 25 |

It saved a sixth to a quarter of the CPU time but was usually slower, and one thread needs only 26 s for the first row. So the bench scripts
use one thread for each run, and a single run keeps oneTBB.

**What is left.** With nodes, the testbed is 21% of the profile and none of its functions exceeds 2%. With browsers, carrier sense and
neighbour lists are 9%.

## Frames that have left the cache

In the second half of festival-full the largest entry was `decode_tcp_header`, at 5.0%. Nearly all of it was two loads: the frame, and its header, which is too long for the frame's
inline storage. Marking acknowledged frames took 1.3%, because it tested all 256 bits of each mask.

The trials ran the first 45 s of festival-full on one thread, side by side on a host with three times as many runnable threads as cores. There one binary varied by 9% from core to core, so
the table counts profile samples, and divides the total by the samples of code that did not change (`cell`, `routing`, `directory`). All histories were byte-identical.

| change | TCP model | delivery | total / unchanged code |
| --- | --- | --- | --- |
| before, two runs | 3,518, 3,764 | 1,131, 1,139 | 6.96, 7.00 |
| masks as words, and prefetching each frame over the four preceding nodes, two runs | 3,260, 2,850 | 1,627, 1,412 | 7.38, 6.97 |
| and plain reference counts in a process with one thread (not kept) | 2,863 | 1,470 | 6.77 |

`decode_tcp_header` fell from 828 samples to 228, and the prefetching costs 290. The net gain is about 1% of this period, in which viewers are still arriving, and the total does not show it. In 50 s of main-stage, the two columns together fell from 1,802 to 1,513 of 12,832 samples, or 2%. The plain
reference counts may gain 3%, which is also within the noise, and need a glibc variable in a header that the page's WebAssembly may include.

**A wrong guess.** The first version of the prefetching changed nothing, because GCC had removed the call: it takes a function that only prefetches to have no effect. `prefetch_line()` prevents that.

**Profile-guided optimisation (not kept).** GCC's `-fprofile-use -fprofile-correction`, trained on main-stage with browsers and with nodes, was expected to save a fifth. The 45 s of festival-full took
77 and 87 CPU-seconds, against 73 and 88 beside it; 50 s of main-stage, with both programs on one core, took 21.9 against 23.0. The history was byte-identical. Better code hardly helps, which suggests
that the time goes to waiting for memory; this host has no hardware counters to confirm that.

**What stands in the way.** No function is above 2.5%. In main-stage the radio model is 18% of the time, TCP 11%, the rest of the testbed 10%, and node code with its libraries the remainder.
Halving the whole testbed would save a fifth.
