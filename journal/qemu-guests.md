# The QEMU guests no longer depend on the host's load

**Problem.** The guests already counted instructions (`-icount shift=0`), but two things still followed the host.

- An idle guest's clock ran with the host's, and the guest was idle during every read from its 9p shares.
- The whole boot had 540 s of wall time. On a core with five busy loops, the old systemd guest passed all its assertions in 1,150 s, so it met that limit at about a third of a core.
  That is the only failure of `test_fleet_systemd.py` under load that could be reproduced.

A failure also ended with pages of progress lines, and the poles' logs were interleaved with no names.

**Options.**

| option | verdict |
| --- | --- |
| `sleep=off` with the 9p shares | Not tried: the clock would race through the timers whenever a read waits for the host, which depends on the load even more. |
| `sleep=off`, with every file in the initramfs | **Chosen.** The guest has no device that waits for the host. It needs a list of packages; the first list lacked `ldconfig` and `libstdbuf.so`. |
| a file system image as persistent memory | Not tried. It saves the copy at boot, but needs more modules and tools. |
| a `--seed` option in the daemon | Rejected: it would make a shipped program's nonces predictable. The guests preload a seeded `getentropy` instead. |

The limit on the host is now 600 s of CPU time, and a scenario is interrupted after 600 s of the guest's clock, which prints its traceback.

**Results.** Three rounds with seeds 0 to 2 ran all six guests at idle priority on 32 cores with a load average of 50 to 95. All 18 passed.

| guest | guest's clock, s | wall time, s |
| --- | --- | --- |
| `test_wifi.py` | 31.4 to 31.6 | 71 to 115 |
| `test_roaming.py` | 92.3 | 80 to 127 |
| `test_retuning.py` | 120.7 | 96 to 174 |
| `test_radar.py` | 95.7 or 145.6 | 63 to 119 |
| `test_fleet_systemd.py` | 161 to 163 | 267 to 445; 142 on a core of its own |
| `test_fleet_wifi.py` | 204 to 210 | 109 to 186; the old guest took 262 on a core of its own |

The first complete run of the new guest with the old programs failed with [the race of a channel change](bug-channel-change-splits-poles.md).

**Limit.** Two runs are not identical. The site's keys and the date are new each time, and the kernel's own random numbers have no seed, so hostapd's choice of a channel after radar varies: one
that needs a check adds 50 s. A seed also only fixes the phases for one commit, so the sweeps in virtual time remain the test for races.
