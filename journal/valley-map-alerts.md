# Alerts that name the pole and the cause within 10 s

**Problem.** A pass over 400 poles takes 80 s. A 50% jam stayed below the 90% busy threshold, the router's loss estimate has
a time constant of 20 s, and a cut-off pole looked the same as a dead one. Figures are from `alert_bench`.

## Notices instead of faster polling

Polling 400 poles in 10 s would take eight times the airtime. Instead a node tells its subscribers that its report has changed, and the
collector, which owns the budget, decides whom to ask. A notice lists the lost neighbours itself, so the neighbours of a known dead pole need no poll.

With the operator in a corner, the worst pole's added channel time is 1.48%. That looked like a regression from 0.90%. Wrong guess: the loss
probes; without them it is 1.48% too. The earlier collector takes 1.44% in today's radio profile, so notices and the larger report cost 0.04%.
Four Interests a second give 1.23%; we kept five, because `fleet` waits for whole passes.

## Loss

| design | 70% loss at a pole with 2 neighbours | 3 | 8 |
| --- | --- | --- | --- |
| the shortest window of hellos that is 3 deviations above 40% | 6-16 s; a neighbour named too in 2 of 10 runs | 7-10 s | 5-9 s |
| with probes when the last 2 s look bad (chosen; other seeds) | 4-8 s, no wrong pole | 5-8 s | 5-8 s |

Two neighbours send four hellos a second, which cannot separate 70% from 40% in time. The driver's unicast counters were not tried: the retries
inside one fade inflate them, and routes avoid a lossy pole.

Collisions also destroy hellos. Without an allowance for them, fault-free runs raised 33 loss alerts in harsh-radio, 37 in basic-drivers and 16 in
grandstand. Discounting 30% of the busy ratio left 0, 2 and 0 (the airtime controller's constants changed between these runs).

A jam raised loss alerts at the edge of its area in 6 of 8 runs. Suppressing all loss alerts near a jam also hid a pole that really was lossy. Now
only the links from senders whose channel is much quieter are left out.

### Under load

All of the above had few viewers. With festival-1000's audience the backbone is 50 to 80% busy, and sound poles raised 5 and 7 alerts in two
runs. They lose 24% of broadcasts on an idle channel, 48% at 65% busy and 56% at 85%. A pole with the fault loses 70 to 80%.

The pairs of runs below have 31 lossy poles, a jam, three dead poles and a dead camera. Each row adds to the last one that was kept.

| change | false alerts | lossy poles named within 10 s | verdict |
| --- | --- | --- | --- |
| an allowance of 40% of each second's busy ratio | 15 (seeds 3 and 4) | 29 | Kept. Replaying the counts of five earlier runs had predicted a fall from 10 to 2, which new seeds did not bear out. |
| the same allowance where a neighbour explains loss | 12 (3 and 4) | 27 | Dropped: it hid two more real faults. |
| on a channel that is half busy, 52% of the pole's own unicasts must fail too | 2 (5 and 6) | 29 | Kept. |

In the replay, an allowance of 50% or a lower threshold only traded false alerts for delay. RTS/CTS protects unicasts from collisions, so they
separate the cases: at the onset of 16 false alerts 10 to 54% of them failed, and 70% once; at 31 true ones 60 to 87%, apart from two. The rule is
limited to busy channels because a real driver's rate control can keep unicasts flowing through a bad antenna.

One run of 400 real daemons raised about 45 further alerts once a camera died. Its emulator had one thread on an overloaded host, and a quarter of
unicasts collided on a channel that was 12% busy. Neither the simulator nor a run with two threads repeats that, so the cause is presumed to be the emulator's lag.

## Jams

Busy time alone says nothing, since video fills a backbone to 80%. A pole is nearly alone on its access channel, so busy time beyond its own frames
locates a jammer exactly. On the backbone the collector subtracts the transmit time of all nodes within two hops. That sum is too high under load:
a jam in the single-radio scenario raises no alert, while on a nearly idle site of that kind one is found in 9 s, two poles from its source. With only three access
channels, harsh-radio's own poles raise interference alerts; removing those needs channel numbers in the report.

## A lost source

Wrong guess: watch for a feed whose segment count stops. `publish` fills an outage with a slate, so the count never stops. It now marks those segments.
