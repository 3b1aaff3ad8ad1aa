# One device path for the daemon and the testbed

**Problem.** Simulated nodes read the radio's true queue depth and were told which broadcasts waited for a DTIM beacon.
The daemon had a timer, so the figures described code that no pole ran. real-links.md had rejected `SIOCOUTQ`, because one
absent station would block a face. Now one `SocketDevice` runs everywhere, and only the kernel under it differs.

## Decisions

| question | chosen | rejected, not built |
| --- | --- | --- |
| queue depth | `SIOCOUTQ`, with `SO_WIFI_STATUS` only as a wake-up | Counting status reports: multicast and some drivers have none, and one lost report is a permanent error. |
| a link with no backlog | pace each frame that no reading included | A mode for the whole device: one wait for neighbour discovery would switch it. |
| Ethernet | always paced | Its backlog says nothing about a slower bridge behind it. |
| DTIM period | nl80211's station dump | Estimating it from one broadcast a second, which fits many periods. |
| DTIM phase | the release time that best explains the last eight waits | A threshold on the wait, which congestion also passes. |

With random waits of 1 to 40 ms and no power save, the detector is wrong after under 3% of broadcasts.

## Parking stalled frames

The radio model has one FIFO for each category and no sleeping unicast receiver, so there every parked frame is a wrong guess. It shows the cost
of parking and never its gain. In `socket_device_test.cpp`, a station that never wakes leaves others over 85% of the time.

Good sessions and mean kbps, seeds 1, 2 and 3:

| | basic-drivers (all good) | harsh-radio | jammed-bridge |
| --- | --- | --- | --- |
| no parking | 1,134, 928, 1,075 | 0.81, 1, 1; 1,030, 1,138, 1,111 | 0.75, 0.43, 0.35; 926, 846, 851 |
| a timeout in idle channel time | 1,060, 936, 919 | 0.70, 1, 1; 1,014, 1,064, 1,060 | 0.55, 0.91, 0.45; 868, 839, 891 |
| **that, slowed while the radio's higher categories send** | 1,098, 939, 944 | 0.93, 1, 1; 1,046, 1,052, 1,118 | 0.68, 0.57, 0.96; 933, 883, 873 |

Good sessions vary too much between seeds to rank these. The last rule parks a third fewer frames on the two harsh sites.

The first version left a standing queue of 187 frames in place of 32 after one stall. While the parked bytes drained, no counted frame
left, so the socket seemed stalled again. Falling parked bytes now count as progress.

## Linux Wi-Fi in QEMU

- With hwsim's debugfs `ps` mode, a name query from the station timed out. `iw set power_save on` works, and is what a phone does.
- With `-icount sleep=off`, the guest's clock jumped ahead, apparently during each wait for the host's file system, so a loaded host could cause
  timeouts. With plain `-icount`, the detected phase was 25 µs from the captured beacons.
- An 802.11v request needs a candidate list, hence `neighbor_access_points`. One move gives two events, a disconnection and a connection.
- hwsim reports no busy time for the channel in use.

## CPU time

16 poles, 8 cameras and 100 phones within 30 m, for 45 s. Half of the busiest pole's time was the kernel's, and no function of the daemon
passed 5% (SHA-256). It woke 25,000 times and sent on 5,000 of those. Three alternating runs, with a load average of 32 to 64 on 32 cores:

| each on top of the last | CPU, s | `relay_cpu_peak` |
| --- | --- | --- |
| start | 1.94, 1.76, 1.71 | 0.059, 0.052, 0.053 |
| epoll's timeout in place of a timerfd; fewer polls before a beacon | 1.57, 1.53, 1.64 | 0.046, 0.046, 0.052 |
| sent broadcasts reach the emulated kernel through shared memory | 1.42, 1.40, 1.45 | 0.047, 0.041 (lag 10.8 ms, invalid), 0.047 |

The second row's two changes could not be told apart in single runs: load alone moved the number of wake-ups twofold. The third row removes
wake-ups that Linux would not cause, so it corrects the measurement and saves a pole nothing. In the other direction, `emulate` leaves out the
`SIOCOUTQ` calls, the status reports and the Wi-Fi stack. With the rebuilt forwarder, which plays 2,380 kbps here in place of 1,340, one run gave 0.052.

The timerfd's removal alone, in `bench/forwarding`, three alternating runs, in thousands of packets for each CPU-second:

| | timerfd | epoll's timeout |
| --- | --- | --- |
| Interest, hit | 831, 1,007, 1,261 | 1,326, 1,672, 1,846 |
| Interest, miss | 279, 284, 332 | 301, 416, 467 |
| block request, miss | 332, 322, 339 | 348, 312, 289 |
| five lossy hops, s | 0.30, 0.34, 0.30 | 0.29, 0.34, 0.31 |

**A wrong saving.** Once power save was detected, the device slept until the next beacon. Every frame then seemed to have waited for it,
so a false detection confirmed itself: 95% of the congestion test's broadcasts. It now polls eight times a period.
