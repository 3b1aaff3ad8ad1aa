# The whole festival on real processes

**The question for a borrowed host.** Every full-size figure is simulated, and the one run of 400 real daemons had no radio model ([time-table.md](time-table.md)).
With the backbone in the model, do 400 daemons and 10,000 pages on real TCP stay at 0.99 good sessions for 15 minutes with flat memory, also while 10% of the poles lose power,
and do they agree with `simulate` within 10%? The development machine's 32 cores are shared, so it cannot keep the radio within 10 ms of real time.
The smallest setup that may answer is one idle 32-core host; several hosts are needed only if that one is overloaded.

**The question for several hosts.** One idle host is 60 to 75% busy and keeps the median lag under 1 ms, but the p99 is 20 ms in the bursts after each publication, and its 64 GiB hold only caches of 64 MiB.
Do eight hosts of 8 cores for the processes, and one for the radios, give a valid run with the scenario's own caches?

**The first answer,** which [the last section](#where-the-lag-arises) replaces. **No full-size run was valid:** the p99 lag was at best 12.5 ms, and the limit is 10 ms. One run of 15 minutes, with the power loss, had 0.9958 good sessions. The other, with no fault, had 0.81, because its host lost a third of its CPU time for two minutes.
So the real daemons can carry the festival with a radio that is sometimes late, but these figures do not yet replace the simulated ones. [docs/real-site.md](../docs/real-site.md) describes the command.

## The design

| question | chosen | rejected |
| --- | --- | --- |
| the clients' logic | the simulated `Page`, `Viewer` and `Player` behind a `PoleConnection`, so nothing is written twice | the page's JavaScript under Node.js, as in the first trial: it has no audience, roaming or history |
| the access link | one HTB class for each pole on the loopback interface of a private namespace. A GSO packet of 32 segments stands for an aggregate | slow reads in the client: the gateway would see a closed window, which it treats as a stalled phone. Real packets through the radio model: over 600,000 a second through user space. Neither was built |
| a change of pole | a socket filter that drops every packet, so the old pole gets no acknowledgement and no reset | closing the socket, which would tell both ends at once |
| verification | each process parses a distinct fMP4 once, and compares the others with it. Payloads are interned, and a copy's file is rebuilt when a pole asks for it | keeping the files for the pages' 64 MiB stores: up to 5 GB in each process after 15 minutes |
| the clients' processes | 1,250 pages each | threads of the emulator: the site has 26,000 sockets, and these hosts allow 20,000 descriptors in a process |
| several hosts | one model, which gets headers and sizes; payloads go between the processes' hosts | all frames through one host, about 2 Gbit/s each way; a model for each area, which cannot be exact at its border |

**What the model costs in real time.** The backbone makes 170,000 unicast attempts a second in 20,000 transmissions, half of the 350,000 that were expected before overhearing, and a pole in the crowd captures 1,800 frames a second.
One thread runs it on 0.5 to 0.6 cores, and the threads that copy, hash and pass the frames take 3 to 3.6. The phones' movement and association, the faults and the history take 0.17 cores, in steps of 100 ms.
That would stop the backbone for many milliseconds at each step, so the backbone has its own thread, with a second `SiteNetwork` that has no phones.

## The runs

One virtual machine with 32 EPYC cores and 62 GiB, unless stated. Its hypervisor took 0 to 19% of the time, and more in the run of seed 13. Caches are 64 MiB in place of 256, so that 400 fit. The footage is 10 s of noise, within 3% of the nominal layer rates.

    sed 's/^duration_s = 120/duration_s = 900/; s/^\[relays\]/&\ncache_mb = 64/' scenarios/festival-full.toml > long.toml
    bench/real_site.py long.toml -o DIR --footage stage.mp4 --seed 13 --skip-audit --chromium 2

| run | commit | sessions | good | kbps | lag p50, p90, p99, ms | longest stall, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 120 s, seed 11 | 90cb95b5 | 18,136 | 0.9971 | 755 | 1.0, 3.0, 12.5 | 2,048 |
| 900 s, seed 13 | 90cb95b5 | 145,400 | **0.8113** | 713 | 1.3, 53, 860 | 35,800 |
| 900 s, seed 12; 40 poles have no power from 300 to 600 s | dcc6c806 with the later scheduling | 146,682 | 0.9958 | 778 | 1.3, 4.7, 18.0 | 145, without the delay of reads |

- **Seed 13 broke down from 490 to about 620 s.** At 490 s the hypervisor's share rose from at most 6% to 19 to 37%, the median lag to 0.3 s, and 338,000 frames were dropped unread. The run has 137 `deadline` and 24,621 `base_priority` violations, of which the first listed are at 500 s.
  Of the sessions that ended before 485 s, 0.9991 were good, and so were 0.9991 of those that began after 650 s: the site recovered by itself. Until 485 s, 82 of 97 periods of 5 s had a p99 lag within 10 ms. How much the poles' retries prolonged the overload is not known.
- The other two runs had no violation, and none had one of `integrity`. The custody audit was skipped.
- On seed 12, of the sessions that overlap the power loss, 0.9932 were good. 326 of the run's 619 bad sessions had no pole in range at some time. 105 others began to fail between 40 and 60 s, when the host's lag reached 170 ms and two Chromium started, and 42 within 20 s of the poles' return, with another peak of lag.
- Two Chromium played 846 s each in that run with no stall, after 1.4 and 1.6 s. On seed 13 each had five stalls.
- **Memory levels off, but is not flat.** On seed 12 the median pole had 101 MB at 133 s, with its cache full, 111 at 469 s and 115 at 889 s; the largest had 117, 126 and 132. On seed 13 the median was 107, 117 and 120. The growth is in the heap, and its cause is not traced.

| share of a pole's time, from 50 s on: the 120 s run, then seed 12 | half | 90% | busiest | all poles, in cores |
| --- | --- | --- | --- | --- |
| computing, user | 0.019, 0.018 | 0.038, 0.039 | 0.055, 0.070 | 8.8, 8.1 |
| computing, kernel | 0.011, 0.011 | 0.021, 0.027 | 0.038, 0.048 | 4.9, 5.5 |
| event loop waiting for a core of the shared host | 0.046, 0.063 | 0.069, 0.110 | 0.085, 0.178 | |
| event loop in a disk wait | 0 | 0 | 0, 0.001 | |
| another thread in a disk wait | 0 | 0, 0.001 | 0.030, 0.005 | |
| written to disk, MB/s | 0.004, 0.001 | 0.005, 0.001 | 2.1, 1.0 | 29, 24 in all |

Disk waits are from one sample a second. On seed 12, the 40 poles with no power counted as idle and empty. The backbone's frames pass a Unix socket here, so the kernel's share lacks a real radio's UDP and driver.

These disks sync in under 1 ms, so the disk shares do not hold for an SD card. Only the custodians write video. The pages take 2.8 cores, and the host is 65 to 77% busy.

## Beside `simulate`

festival-full for 120 s, with the same seed (11), footage, caches and commit; one run of each.

| | `simulate` | real | difference over 10% |
| --- | --- | --- | --- |
| good sessions | 0.9994 | 0.9971 | 53 bad sessions against 11. 42 of them began to fail at 36 to 50 s, around the run's peak of lag after its start |
| picture, kbps | 776 | 755 | by group: `pitch` 18% lower, `river` and `barn` 10% lower; the worst feed 12% higher. Not traced, and one seed cannot separate it from chance |
| live delay, median, s | 6.92 | 6.92 | |
| startup, median, s | 0.71 | 0.63 | probably the access link, which has no dozing, contention or fades |
| backbone airtime: data, requests, control, s | 927, 99, 45 | 875, 97, 49 | |
| redundant replies | 0.047 | 0.057 | probably the lag: a sender learns later that a block is complete |
| access airtime: data, requests, control, s | 8,448, 819, 88 | 9,134, 0, 17 | by construction: the pages' acknowledgements count as data, and their phones send no frame to wake. The sums differ by 2% |
| thinned play time; herd swings | 0.0007; 5 | 0; 1 | probably because no neighbour shares an access channel, so no radio is overfull |
| a clip's name resolves, median, s | 0.10 | 0.15 | probably the crew's real hashing and disk, and the lag of each hop |

"Probably" marks a cause that no experiment has isolated.

## What failed

The first four rows are 60 or 75 s of seed 11 on one machine, one run each. A short run's p99 is partly that of its first 5 s, in which 400 daemons start at once and the p99 is 90 to 160 ms.

| scheduling | p99 lag, ms | a pole's wait for a core | good |
| --- | --- | --- | --- |
| eight pinned groups of cores, and batch daemons, as in [emulator-lag.md](emulator-lag.md) | 46 | 0.147 | 0.9990 |
| no pinning, and the emulator's threads 15 nice levels above the daemons | 23 | 0.062 | 0.9996 |
| also daemons that preempt, with a slice of 0.5 ms, and crowd processes under `SCHED_IDLE` | 20 | 0.022 | 0.9993 |
| the same from the start, with the daemons at nice 10 and the crowd at nice 19 | 58 | 0.058 | 0.9938 |
| daemons at nice 10 and the crowd under `SCHED_IDLE`; 120 s on another machine | 21 | 0.067 | **0.73** |
| **chosen:** the crowd as batch processes at nice 8; 120 s | 12.5 | 0.046 | 0.9971 |

- **The 0.73 was a wrong guess:** that the pages could take the CPU time that is left, because their sockets buffer. Once top layers flowed, the crowd processes grew by 1.4 GB of unfinished segments, and the viewers with the highest rates froze.
  The stall check missed it, since a process runs its timers between reads and so stays punctual. It now also measures how long a complete segment has waited in its socket.
  By that measure the chosen setting still falls behind at times. More and smaller crowd processes are the next thing to try.
- **The load comes in bursts.** Each publication makes hundreds of poles fetch, package and send at once: at 60% busy, up to 170 threads were runnable on the 32 cores.
- **Nine hosts of 8 cores were worse than one of 32.** The run worked (0.9896 good in 60 s), but their round trip was 3 ms and the hypervisor took 42 to 53% of three hosts, the radios' among them. The median lag was 11 ms and the p99 98 ms,
  and the picture fell to 324 kbps. The daemons there used 11 cores, and each host's relay thread 0.4. Several hosts need a real local network and dedicated cores.

**What stands in the way of a valid run** is the host, not the model: the backbone's thread is idle for 45% of the time, and frames reach it within 5 to 8 ms at the 99th percentile. The late direction is towards the daemons, which wait for a core.
A host with dedicated cores, or about 48 shared ones, is the next trial.

## Where the lag arises

**The question for a borrowed host.** On an idle host of 32 cores, is the p99 lag the wait for a core, the wake-up of a halted virtual CPU, or the lock of the one queueing discipline that all access links share?
The development machine has a load of 100, so it cannot tell. One host, runs of 60 s under a profiler with each cause removed in turn, and then two runs of 15 minutes.

**The answer: all three, and first of all the host.** One borrowed host delivered only 20 of its 32 cores to a busy loop. The site collapsed there (0.03 good), as it had in the minutes that gave the 0.81 above, which was a run with no fault.
So that figure came from the host, and not from the power loss. The runs below are from a second host, with 32 EPYC cores and 62 GiB, and precede the adaptive live delay's becoming the default.

### Short runs

60 or 65 s of seed 11 or 12, one run each. The hypervisor's share varied by itself, so only large differences count. The range is that of the p99 in the periods of 5 s from 35 s on, when the audience has arrived and the caches fill.

| change | hypervisor's share | p99 lag, ms | longest stall, ms |
| --- | --- | --- | --- |
| 32 crowd processes in place of 8 | 0.22 to 0.24 | 31 to 144 | 696 |
| also an `ifb` device for each pole, and no huge pages | 0.14 to 0.20 | 15 to 75 | 640 |
| that, with all daemons under `SCHED_RR` | 0.04 to 0.09 | 10 to 44 | 21,720: the kernel took 59% of the time, and the crowds starved |
| real-time priority for the emulator's threads only, and daemons that wake each 2 ms | 0.16 | 12 to 278 | 4,032 |
| real-time threads, and an idle-priority busy loop on each core | 0.001 | 10 to 32 | 652 |
| the same with 16 socket threads, but one queueing discipline for all poles | 0.004 | 18 to 97 | 1,408 |
| `ifb`, 16 real-time socket threads, idle cores that poll (`--poll-idle`); seed 11, then 12 | 0.01 | 10 to 20; 13 to 116 | 696; 1,744 |
| busy loops, seed 12; crowds at nice 8, then at nice 0 | 0.007 | 33 to 214; 23 to 85 | 2,772; 188 |
| polling, crowds at nice 0, a tick and a socket interval of 1 ms | 0.002 to 0.007 | 7 to 22 | 124 |
| **chosen:** a tick of 0.7 ms, a socket interval of 0.5 ms, and captures that wait up to 2.5 ms | 0.01 to 0.03 | 8 to 14, and 31 under the profiler | 156 |

- **Real-time priority alone saturated the host.** Punctual threads pass smaller batches: the emulator went from 3.9 to 6.9 cores, and 50 to 110 daemons waited for a core on average. Batching brought that to 4.5 cores and 16 daemons.
- The last two rows are equal within the noise. The chosen one reports a drained queue sooner (0.8 against 1.3 ms), which the radio's throughput depends on.
- A page's first touch costs about 13 µs on these hosts, so filling the caches takes 2 cores for the first 90 s.
- A page that leaves a pole now sets `IP_MINTTL` in place of a socket filter, whose compilation interrupts every core. That was a guess at the crowds' stalls, and did not remove them; their priority did.

### Runs of 15 minutes

The scenario of [the first runs](#the-runs), with idle cores polling, no Chromium and no custody audit.

| run | valid | sessions | good | kbps | lag p50, p90, p99, ms | longest stall, ms |
| --- | --- | --- | --- | --- | --- | --- |
| seed 1013 | **yes** | 146,800 | **0.9994** | 845 | 1.6, 3.8, 9.4 | 200 |
| seed 1012; 40 poles have no power from 300 to 600 s | no | 146,779 | 0.9967 | 807 | 1.5, 3.8, **10.3** | 436 |
| the same, with captures that wait 1.5 ms and crowds at nice 3; not kept | no | 146,776 | 0.9965 | 823 | 1.5, 2.8, **10.3** | **544** |

No run had a violation. On seed 1013 the p99 was 1.3 ms when a notification left the model and 2.5 ms when it reached a socket's thread. The rest is the captures' wait, and the daemon's own work and wait for a core.
The poles took 12 cores, the pages 3.6 and the emulator 4.0, and the host was 35 to 45% idle. The margin is thin: the limit is met by 6%, on a host that happened to be quiet.
**The run with the power loss misses it by 3%,** twice. A shorter wait for captures lowered the p90 and not the p99, so the tail is in the daemons. Less CPU time in the poles, or a larger host, is what it needs.

**These runs have not been compared with `simulate`.** Simulating the same 900 s with footage on 15 threads had reached 53% after 570 s, and was stopped. The comparison of 120 s [above](#beside-simulate) is the only one.

### Memory

Sixteen real poles with 300 pages, eight feeds and caches of 64 MiB, for 6 minutes, with heap profiles. The live heap rose by 3 to 10 MB and then held, nearly all of it packets' buffers; which table holds them was not traced.
The larger part is fragmentation: evicted layers leave gaps between cached base layers, and no media file fits them. The heap's free space rose from about 10 to 22-31 MB.

| one pole each | RSS at 55 s and at 355 s, MB | page faults | cost |
| --- | --- | --- | --- |
| as before | 117, 135; 113, 140 | 60,000 | |
| `mmap` from 64 KiB | 108, 127 | 1,788,000 | 4,700 faults a second |
| **`malloc_trim` each 10 s** | 112, 127 | 160,000 | 1.5 ms a call |

With that, the median pole of seed 1013 had 105 MB at 120 s, 109 at 480 s and 111 at 890 s: a growth of 6 MB, where it was 13 to 14. It is still not flat.

## With the short delay

**The question for a borrowed host.** The only valid run precedes parts and the short live delay, and the run with the power loss was 3% over the limit of the lag. With today's defaults, is a run of 15 minutes
with the power loss valid and at 0.99 good sessions, is its memory flat, and does it agree with `simulate` on the same scenario and seed? The development machine has a load of 30 to 100, so only an idle host can tell.
One host of 32 cores: first to profile the site and try what lowers the lag, and later for the final runs.
