# Messages, trees and admission on a full backbone

**Problem.** After [the earlier work](backbone-overload.md), restart-under-load took 43 s to recover and violated `base_priority`, 4 to 9% of the admitted sessions of an overload were bad,
and a site where all poles hear each other collapsed. Nobody had traced that collapse.

**Method.** A temporary log had one line for each attempt of each backbone frame. The runs are shortened:

| name | scenario | taps | length |
| --- | --- | --- | --- |
| burst | arrival-burst | 20 to 25 s | 50 s |
| overload | overloaded-backbone | 20 to 40 s | 62 or 70 s |
| restart | restart-under-load, with the poles off from 40 to 50 s | until 28 or 32 s | 74 to 80 s |
| one domain | arrival-burst with an interference range of 800 m | 25 to 45 s | 70 s |

Equivalent builds differ by about 0.03 among the admitted and by 1.5 s of recovery, so one run shows only large effects. The restart column of the first four rows is uncertain, because the last tap was under 10 s before the fault. Commit 5c9b6270 has the log, and every variant behind an environment variable.

## Where the airtime went

Milliseconds of airtime in each second, on the whole site, at db3282f8 and on seed 1:

| | settled | the second after a restart's directories are ready | 2 s later | one domain, collapsed |
| --- | --- | --- | --- | --- |
| base layers, with their repair | 860 | 750 | 1,050 | 420 |
| queries for the live edge, with their replies | 0 | 630 | 110 | 150 |
| other requests, cancellations and statuses | 120 | 270 | 360 | 180 |
| probes | 15 | 360 | 35 | 45 |
| routes, datagrams and the directory | 20 | 350 | 460 | 130 |
| all, with hellos, failed RTS and enhancement layers | 1,800 | 2,550 | 2,270 | 1,150 |
| of which collided | 110 | 790 | 450 | 390 |

The log showed five causes.

1. **Our own messages collapse one domain.** Base layers alone need 0.86 of it, so they do not fit beside their messages, whatever the roofline says. Admission did not start in time, because it waited for an unbroken pause of 2 s, and such a channel
   saturates before any pole's busy ratio reaches the limit that overlapping domains need. Then a third of the airtime collided, and frozen pages kept it so.
2. **Thumbnails** queried the live edge of every feed every 2 s, although their segment changes every 30 s: 110 to 130 ms in each second before anybody had tapped.
3. **Trees that are built at once** had 700 senders for 12 feeds, against 490 once settled. 366 of 665 parents had one child, against 179 of 482.
4. **A repair could fail for seconds.** Each sender numbers its repair symbols consecutively from a random start. A pole that had captured such a run from one neighbour got the same symbols from its parent, two in each round trip:
   11 requests and 6 s for one base layer, which froze the pole's subtree. I had taken such stalls for starvation.
5. **Enhancement layers took 150 to 330 ms in each second while viewers were refused**, between the pauses.

## What each step gained

Each row adds to the one above. Cells have good sessions, then those among the admitted.

| | burst | overload | one domain | restart, s |
| --- | --- | --- | --- | --- |
| db3282f8 | 0.86, 0.90 | 0.84, 0.97 | 0.05, 0.08; 2,183 violations | over 30 |
| no status on a congested face, paced control, thumbnails, no refusal after a start, and the longest delay in an overload | 0.93, 0.96 | 0.75, 0.88 | 0.08, 0.11; 191 | 18 |
| the same without that delay | 0.93, 0.96 | | | over 12, with 169 violations |
| no status for a first edge query, and longer waits | 0.95, 0.96 | | | |
| prospective parents, worth one link, with faster first hellos | 0.96, 0.98 | 0.83, 0.95 | | 10.9 |
| worth four links | 0.96, 0.98 (seed 2) | 0.81, 0.92; 0.81, 0.91 | 0.03, 0.05; 706 | 24, 11.3 |
| packets for a repeated repair; admission by pause ratio and transit time; a refusal pauses | 0.95, 0.97 | 0.88, 0.97; 0.84, 0.92; 0.86, 0.94 | **0.66, 0.93; none** | 12.8, 12.1 |
| starved poles are expensive relays | | 0.89, 0.96; 0.86, 0.96; 0.86, 0.96 | | |

The last row but one has four changes that were not measured apart. Fewer messages alone only postponed the collapse of one domain by 15 s.

**Prospective parents.** A pole off a tree names the parent that it would choose, and each pole advertises how many have named it. The tree therefore converges before it has a viewer.
The journal's earlier [static rank](standing-requests.md#what-failed) had saved 4 to 7%.

| worth of a shared parent, off and on the tree | none | 1, 0 | 2, 0 | 2, 1 | 4, 2 (kept) | 8, 4 |
| --- | --- | --- | --- | --- | --- | --- |
| senders, 4 s into burst | 669 | 628 | 603 | 580 | 557 | 555 |

Smaller trees use the central poles more, and overload was worse until those became expensive.

**The longest delay.** Most admitted viewers that stalled had 1.5 to 3 s of slack for a segment that took 2.5 to 4.5 s. A first rule raised the delay after any pause of 0.8 s on a busy channel. That took festival-full's median delay from 5.3 to 5.8 s,
so the feeds must now be late too: 5.6 s, with 1,084 kbps against 1,039 and 0.999 good sessions in both (seed 1).

## What failed

| tried | result |
| --- | --- |
| late base layers of large audiences in the video queue of a starved pole | overload 0.95 and 0.97 among the admitted at two thresholds, against 0.94; restart 12.0 and 14.2 s |
| sooner repairs, and more unasked repair for relays | overload 0.955 against 0.944: within noise |
| refusals from a busy ratio of 0.81 | 0.958 against 0.944, for 0.02 fewer good sessions |
| a first segment at least 5 s old, against the newest | overload 0.95 against 0.93, and burst the same; the existing rule with a least delay of 5.2 s is about the former |
| parents change after 0 to 2.5 s, not 1 to 6 | restart 14.1 and 12.6 s, against 12.8 and 12.4 |
| hellos every 60 ms for 4 s after a start, and offers that wait for no particular neighbour | offers were complete 1.3 s before the directories, but the trees still had 590 to 675 senders: 10.6 to 14.0 s |
| a frozen page resumes with the segment that is still being captured | 11.0 and 12.4 s, against 12.2 and 12.5 |
| fewer and slower repeats of the directory's pushes on a congested face | 740 ms of airtime in three seconds, against 780 |
| the edge is queried while the directory catches up | over 25 s, since pages then fetched old segments. With the newest segment extrapolated, 14.0 to 14.4 s: no wave of queries, but trees of 714 senders |
| a pole joins the parent that it has advertised | 654 senders against 690; that build recovered in neither case |

I expected the wave of edge queries to be the restart's limit. Without it, the same second filled with first requests and probes, and the tail stayed.

## Result

Whole scenarios at 0b553110, on the unused seeds 2001 to 2003, without the custody audit. "Before" is db3282f8 on seed 1. No run of these had a violation.

| | before | good | among the admitted | `recovery_s` |
| --- | --- | --- | --- | --- |
| restart-under-load | 43 s, 40 violations | | | 11.8, 13.6, 16.4 |
| arrival-burst | 0.926, 0.965, 9 s | 0.945, 0.967, 0.961 | 0.967, 0.981, 0.980 | 4.5, 4.6, 3.7 |
| overloaded-backbone | 0.839, 0.946 | 0.833, 0.859, 0.864 | 0.921, 0.929, 0.940 | |
| one domain | 0.052, 0.080 | 0.599, 0.660, 0.604 | 0.928, 0.954, 0.928 | |

overloaded-backbone shows no gain among the admitted, although its shortened runs had about 0.96 with the first rule for the longest delay. The two rules were not compared on it.
With that first rule, seed 1 gave open-festival 0.994 good sessions against 0.975, at a median delay of 6.9 s against 5.6, and festival-1000 1.000 and 2,262 kbps.
The rest of `bench/overload_curve.py`, the runs without overhearing, festival-long-tail, jam-detour and the generated sites were not run again.

`cdn` uses the same router, and its poles count as listeners because they capture custody's copies. Its trees therefore prefer shared parents too, although it gains nothing from them. On festival-1000 with four renditions it had 0.992, 0.994 and 0.996 good sessions at db3282f8, and has 0.989, 0.984 and 0.984 at 0b553110 (seeds 10001 to 10003), so the benchmarks compare with the former.

## What stands in the way

**A restart in 10 s.** Directories are ready after 4 s, and no pole may serve before that. The first trees have 600 to 710 senders, whose 43,000 to 48,000 symbols for each segment take about 2.3 s of airtime; the site carries 2.5 s of base layers in a segment's 2 s.
So the first segments' backlog drains slowly, and the last 5 to 10% of the viewers wait for central poles. Prospective parents give 557 senders when viewers arrive over 5 s, but not when all join in one second, and I did not find why.
Parents that are kept on disk would restore the settled trees, and were not tried.

**0.99 among the admitted.** A central pole receives as badly as it sends: its RTS meet hidden senders, and one round of repair takes it 1 to 2 s. A page that starts at the live edge gains 0.05 s of delay in each second, so it needs 30 s to outlast that.
Viewers who tap before any pause are admitted, and some of them start after more than 2 s. Stricter admission bought 0.014 for 0.02 of all sessions.

**The open cases about jams and the 10% margin.** None was attempted here. They are on sites with few contenders or a foreign sender, where most of these changes do not apply.

| case | now | the attempts, and what stands in the way |
| --- | --- | --- |
| a jam on a side branch | 0.981 to 0.995 good sessions on the six seeds of `JamCollapseTest`, whose passing test needs 0.97 and whose open one 0.99 | [A jam that leaves idle time](jam-detection.md#result) is found only after about 2 s, which outlasts a short buffer |
| `top_layers_freeze_jammed_landing` | still shows: seeds 911 and 913 have 0.86 and 0.75, against 0.94 with base layers alone | [Pauses](base-distress.md) start only once a base layer is late; [earlier ones](base-distress.md#earlier-pauses-tried-again) changed nothing |
| `base_layers_are_dropped_beside_top_layers` | still shows, on seed 301853 | the same |
| `base_layer_stalls_with_10_percent_spare` | not measured: the host lagged | [113 of 120 such sites](margin-collapse.md#a-fresh-sample) have no stall. [The first pole cannot tell](margin-collapse.md#two-feeds-at-one-pole) when a burst has left its fourth hop |
| a chain that carries 78% of the base layer | its test still fails | [The fix for it](bug-skipping-viewer-starves-on-overloaded-path.md) kept lone pages 25 s behind |
| fault site 549 | not run | It has a jam, 88% loss and a flood at once; no attempt is recorded |
