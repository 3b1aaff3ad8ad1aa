# One harness for the case scripts

**Problem.** 479 scripts ran on nine harnesses, one of which was there twice. Seven had their own code for the command line, keys, daemons and waiting, and they disagreed:
in one a true result meant correct behaviour, and in the others a fault. Four drew a random subnet and port on the host's loopback, and ended only the processes that they had started themselves.

**Isolation.**

| option | verdict |
| --- | --- |
| Bind each port, and pass the socket to the daemon | Rejected: the daemon takes no socket, and scripts restart daemons |
| A network namespace for each script | Ports cannot collide, but a browser's or a supervisor's children can outlive the script |
| Network, mount and PID namespaces, with a parent that owns the temporary directory | Chosen. The kernel ends every process, mount and rule, so no script needs code for that |

**Keeping the workloads.** The areas differed in link rate, default links, timeouts, gateways and the bytes of their input videos. One set of defaults would have been shorter, but would have changed what
each script does. `Site` has the logic, and each area's subclass has its values. Calls were rewritten from the syntax tree, with each old default timeout made explicit.

These did change:

- All areas read a status from the control socket, where four started `ridgecast status` for 80 ms of CPU time.
- The default polling interval is 0.2 s, where it was 0.1 to 0.3 s.
- `directory/` cuts links with nftables, not with a Python proxy. It drops ICMP, so that a stopped node stays as silent as it was behind the proxy.

**Checks.** A harness that hides faults passes every regression test, so the scripts also ran against 1cce79a.

| run | result |
| --- | --- |
| the 454 scripts that CI runs, on 3 cores, up to 24 at a time | 441 as before. The other 13 ended with status 2 within 2 s, from three mistakes in the merge, and pass since: `icmp` is a keyword of nftables, a parameter `name` clashed with a TOML key, and one script read a pipe that had become a file |
| the 32 scripts with real processes that 1cce79a lists as failing or intermittent, against 1cce79a | 31 show their fault. One now uses `--trust-dates`, which that release lacks |
| 7 later scripts in `forwarding/`, whose results were inverted, against 1cce79a | 6 show their fault. `viewer_resumes_late_in_new_version` showed it in 1 of 4 runs on the old harness and 0 of 4 on the new |
| both history recorders for 30 s, and `upgrade_check.py` | pass |

Of the 25 manual scripts, the 8 that take a second checkout ran with 1cce79a as that: 4 pass, 1 shows its open bug, and 3 need 82b5ee6 and fail to set up on the old harness too. The other 17 were not run.

**Sleeps.** None was shortened. The scripts take 14,900 s in all but only 2,750 s of CPU time, and the longest takes 166 s, so the stage is bound by its number of workers.
On 3 cores, with a new script starting whenever fewer than three threads were runnable, the whole set took 21 minutes.
