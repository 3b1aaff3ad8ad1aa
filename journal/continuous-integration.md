# Continuous integration

**Problem.** Three changes in a row were refused by one intermittent end-to-end test each, and a run took 32 minutes on 32 cores: format 14 s, lint 26, install 17, unit 97,
e2e 780, cases 589 with tidy beside it, sanitize 447. The aim is at most 20 minutes, and a failure only for a real fault. All figures are from a 32-core Xeon virtual machine.

## Where the time went

| stage | sum of the tests' wall times | CPU time | longest unit |
| --- | --- | --- | --- |
| e2e, 71 modules | 5,194 s | 2,868 s | 312 s |
| cases, 455 scripts | 14,929 s | 2,750 s | 166 s |
| unit, 1,862 tests | 648 s | not measured | 44 s |
| sanitize, 1,957 tests, at a load of 90 | not summed | 3,377 s | 367 s |

The stages ran in turn, and the two longest left about 85% of the machine idle. The e2e stage had 8 workers for a nominal 4 cores each, but nothing was pinned.
Its modules started in an order that ignores their durations, as did the sanitizer's tests in a fresh clone, where CTest has no costs.

## Exclusive cores

| option | result |
| --- | --- |
| pytest-xdist, each worker pinned to 4 cores | at least 5,194 / 8 = 650 s, and a QEMU guest holds 4 cores to use 1 |
| CTest's `PROCESSOR_AFFINITY` | **Wrong guess.** It passed, and pinned nothing: each module printed all 8 cores as its mask. Debian's CTest ignores the property |
| CTest's resource groups, with one resource for each core; `conftest.py` pins itself | chosen: 11,516 core-seconds with 1, 2 or 4 cores a module |
| a network namespace for each module, against port collisions | not tried: without root it needs a user namespace, in which VLC cannot become `nobody` |

Modules with a browser that plays video use 0.5 to 1.1 cores on average. They keep 4, because a browser's start and the encoder's segments come in bursts.

CTest starts the first test in its order that fits, so small modules overtake large ones. We expected that to need an order by core count, and simulated the baseline's durations:

| order | 32 cores | 26 cores | 8 cores |
| --- | --- | --- | --- |
| duration (chosen) | 385 s | 462 s | 1,445 s |
| duration x cores | 396 s | 479 s | 1,458 s |
| cores, then duration | 579 s | 654 s | 1,448 s |

`tests/durations.txt` gives that order to CTest and to the cases. With xdist's default `--dist load`, a worker takes consecutive tests in batches; `loadgroup` hands them out singly.

## The cases share their cores

A script uses 0.17 cores on average and up to 8.3 for a second, and one needs two cores, so pinning each to one core would slow its bursts.
From 13,249 one-second samples, drawn independently for each worker:

| cores | workers | seconds in which demand exceeds the cores | time of the stage |
| --- | --- | --- | --- |
| 32 | 32 (before) | 0 of 20,000 | 467 s |
| 32 | 47 (chosen) | 0 of 20,000; the 99th percentile is 16 cores | 318 s |
| 26 | 38 (chosen) | 1 of 20,000 | 393 s |
| 2 | 2 (chosen) | 1.3% | 7,465 s |
| 2 | 3 | 2.1% | 4,976 s |

More workers would fit on 32 cores. We stopped here because the run then meets its aim, and the idle-priority stages need the remaining time.

## Idle priority needs its own session

The compilers, clang-tidy and the C++ tests fill the time that the real-time tests leave. The earlier `renice 19` did little: with `sched_autogroup_enabled`, Linux divides a core between
sessions first, and Chromium, the demo and each case start sessions of their own. A busy loop in its own session, on one core with two others in another session:

| the two others | its share of the core |
| --- | --- |
| `nice -n 19` | 56% |
| `chrt --idle 0` | 60% |
| `chrt --idle 0`, each in a new session whose autogroup has nice 19 (`scripts/run-in-session --idle`) | 97% |

Each e2e module has its own session too. In a shared one, its daemons and encoder would get a small part of that session's weight, against the whole weight of its Chromium.
The price is that other work on the same cores starves the idle stages: at a load of 70 to 95 from outside, `unit` took 561 s on 8 cores. Their timeout is therefore an hour.

Compressed debug sections cut a test program from 62 to 27 MB for 0.6 CPU-seconds, so linking delays the tests' `fsync` less. AddressSanitizer still prints source lines.

The sanitizers' build directory took 11 GB, for programs and benchmarks that no C++ test runs and for relocations (99 of a program's 336 MB). With only the tests, linked with `-no-pie`, it takes 6.5 GB.
`--gc-sections` would save 10% more, and was left out.

## Races in the end-to-end tests

None of these was the cause of a known failure; we found them by reading.

| kind | where | fix |
| --- | --- | --- |
| a port that is free between its allocation and its use | a site held its port only for TCP, and its tunnels use UDP | it holds both |
| | `emulate --gateway LABEL=HOST:0` closed the port that it had chosen, and so did a killed daemon | `PortReservations` |
| a shared site in which a test stops nodes | two tests of the demo, and two of the player | a site for each; `festival` fails if a test has stopped one of its nodes |
| wall time in a comparison | the page's traffic was counted for 50 s, against 50 simulated seconds | counted until the feed has 25 more segments, with the same bounds |
| a reused process identifier (`pid_max` is 32,768) | checks that the emulator leaves no daemon | the process must also have the node's working directory |

`test_crowd`, `test_player_roaming` and `test_promises` assert real-time behaviour, so their bounds stay, and they have exclusive cores.

## Failures at the end of the output

The last 20 lines of a stage named its failed tests, but cut off their assertions. `scripts/report_tests.py` now reads the JUnit reports. CTest 3.25 leaves a failure's reason out of its
report, so that comes from its log. We checked it with 13 deliberate failures in one run: assertions, an exception and an abort in C++; in pytest an assertion, a timeout, a fixture's setup and teardown,
an import error, a killed process and an open bug's test that passed; and cases with statuses 1 and 2. `test_test_runner.py` keeps most of them.

## Runs

Other work kept the machine at a load of 65 to 95 during all of these.

| run | result |
| --- | --- |
| all 73 e2e modules on 8 cores, in a fresh clone, beside the idle stages | passed in 1,458 s; the simulation gave 1,445 s |
| the 72 modules with no guest, two to a core (`RIDGECAST_JOBS=16` on 8 cores), at a later commit | passed in 737 s |
| crowd, player roaming, page traffic, promises and both demo modules, each on 2 cores | 29 tests passed and 1 failed, for a real fault: the gateway had begun to compress playlists, which the crowd's HLS client accepted but did not decode |

The prediction for 32 cores was 140 s for a cold build, 385 s for e2e and 320 s for the cases: about 14 minutes, and 17 on 26 cores.
The first whole run, in a fresh clone on 26 cores with a mostly warm compiler cache, passed in 941 s: 62 s for the build, 474 s for e2e (462 predicted) and 393 s for the cases (393 predicted).
The sanitizers ended after 770 s, so with an empty cache they may end last.

## What stands in the way

The sanitizers' path is serial: `websocket_connection.cpp` took 400 s to compile on the loaded machine, and the longest test then takes 367 s.

On 2 cores the e2e stage needs about 4,000 s and the cases 7,500 s, because real-time tests cannot share so few cores.
The whole e2e stage was run so once, at 96622113, on two cores of a busy host: all 676 tests passed, in 4,908 s. The other stages have not been run whole on 2 cores.
