# Base layers, requests and probes on a full backbone

**Problem.** The backbone had a controller for enhancement layers and none for base layers or retries. arrival-burst had about 0.37 good sessions although it has 0.998 when the same
viewers arrive slowly, overloaded-backbone had 0.33 and refused nobody, and jam-detour had 0.77 to 1 by seed.

**Method.** Tuning used shortened runs on seed 1: *burst* is arrival-burst for 60 s with taps at 20 to 25 s, and *overload* is overloaded-backbone for 75 s with taps at 25 to 45 s. *Slow* is the
burst's audience over 40 s. Equivalent builds differ by about 0.05 in good sessions, so one run shows only large effects. In the tuning runs a starting page was told of a refusal at once,
which is what gives them an admitted ratio.

## Where the airtime went

Seconds of backbone airtime in each second, on the whole site of arrival-burst:

| | base layers | requests and statuses | control | collisions among attempts |
| --- | --- | --- | --- | --- |
| 2 s into the burst | 1.4 to 1.7 | 0.7 to 0.8 | 0.3 | 0.22 |
| 80 s later | 1.6 | 0.24 | 0.12 | 0.09 |

- The site carries about 1.8 s of base layers, and its audience needs 1.6. A new live viewer's first two or three segments therefore take a minute to drain.
- Of 94,000 requests in the burst, 41% were first requests. 23% repeated an unanswered one, 23% an accepted one whose data had not begun, and 8% asked for packets that were mostly still in the sender's driver.
  A quarter of all were queries for the live edge. 18% of the base-layer frames were of segments over 2 s old.
- Overload is local. The median pole's queue is empty throughout. The tenth of the poles at the centre hear everyone, are over 93% busy, and need 25 to 60 times a frame's airtime to send it.
  Their base layers wait for seconds, and the poles that cause this are only 80% busy. So a sender that refuses by its own queue refuses the wrong flows.

| signal, at the median, 90% and 99% of poles | slow (0.998 good) | overload | festival-1000 |
| --- | --- | --- | --- |
| busy ratio over 4 s | 0.74, 0.89, 0.92 | 0.83, 0.94, 0.96 | 0.45, 0.58, 0.66 |
| oldest base layer in the queue, s | 0, 0.02, 0.4 | 0, 1.0, 5.2 | 0, 0, 0 |
| share of the time paused | 0.65, 0.95, 1 | 1, 1, 1 | 0, 0, 0.2 |
| transit time, s | 0.4, 0.6, 0.7 | 0.9, 1.5, 2.0 | 0.1, 0.3, 0.6 |

A site that just copes and one that fails differ little in anything that an outer pole can see.

## Repetitions and probes

| burst, each change alone | good | stall ratio | request airtime, s |
| --- | --- | --- | --- |
| none | 0.36 | 0.33 | 22.0 |
| no repetition while the own driver has a backlog | 0.38 | 0.31 | 20.9 |
| a longer wait after a gap | 0.39 | 0.31 | 21.0 |
| 1 s more for an accepted request | 0.43 | 0.16 | 18.0 |
| no probes of a neighbour that was heard within 3 s | 0.42 | 0.27 | 20.8 |
| the first three, with longer waits for a status and for the rest of a layer | 0.41 | 0.18 | 16.4 |
| pages fetch no old uncached segment (not kept here) | 0.49 | 0.16 | 17.8 |
| the last three rows together | 0.60 | 0.12 | 14.8 |

All the waits are now one queue delay in `BackboneRecovery`, which includes the saturation delay's share. In the last row, repetitions were 24% of the requests in place of 54%.
They end the storm, but free only a tenth of the channel.

## Admission and order

| overload, with the new repetitions | good | admitted good |
| --- | --- | --- |
| no admission | 0.35 | 0.35 |
| and larger audiences first | 0.40 | 0.40 |
| refuse every new flow above a load of 0.85, in deadline order | 0.52 | 0.69 |
| and long branches from a lower load | 0.67 | 0.90 |
| and larger audiences first | 0.70 | 0.95 |
| the same, but queries for the live edge pass | 0.54 | 0.70 |
| the same as two rows above, but late base layers go as video | 0.63 | 0.85 |

A lone viewer of a rare feed costs five links or more, and a viewer of a popular one less than one, so the length of the branch matters most. The queries matter because they marked their paths as
trees, which made every branch look short. `count_added_links()` now also ignores trees with no viewers. Refusing thumbnails changed nothing.

That admission also refused viewers of ordinary sites, whose enhancement layers keep the channel near 0.8 with frequent pauses. It now starts only after a lasting pause:

| refusals start at | overload: good, admitted | burst | open-field | long-range |
| --- | --- | --- | --- | --- |
| never | 0.40, 0.40 | 0.48 | 0.998 | 1.000 |
| any load with 20% of pauses | 0.68, 0.94 | 0.58 to 0.66 | 0.979 (150 s) | 0.974 (150 s) |
| a pause of 0.8 s at 0.86 | 0.56, 0.73 | 0.55 | 0.997 | 0.995 |
| a pause of 1.5 s at 0.8 | 0.63, 0.85 | 0.55 | 0.993 | 0.997 |
| a pause of 1 s at 0.9 | 0.58, 0.68 | 0.52 | | |
| a pause of 2 s at 0.8 (kept) | 0.68 | | 1.000 | |

The last two columns are 55 s of seed 11. With a pause of 1 s and 3 s at 0.9, *slow* fell from 0.998 to 0.95 and 0.97: a site at 90% of its capacity loses some viewers to any such rule.

## Jams

A pole at the edge of a jam scaled its probes by its jammed neighbour's idle time, and so took seconds to give it up.

| jam-detour for 55 s, seeds 1, 2 and 5 | good |
| --- | --- |
| before (80 s) | 0.90, 0.77, 0.97 |
| fixed probe timeouts everywhere; these [collapse a saturated site](bug-timeouts-collapse-jammed-site.md) | 1.00, 1.00 |
| the saturation penalty from 0.92 | 0.89, 0.76 |
| a penalty as soon as the neighbour reports 0.92; its hellos seldom get out | 1.00, 0.77, 1.00 |
| the same from 0.87 | 1.00, 0.91, 1.00 |
| a pole that is under 60% busy ignores its neighbour's busy time | 0.999, 0.983, 0.999 |

None was kept. The three seeds had been chosen because they failed, so any change was likely to improve them. On the new seeds 21 to 23, the last row with this entry's other changes gave 0.77, 0.999 and 1.000,
against 0.999, 1.000 and 0.999 before. About one run in three fails, so a comparison needs some 20 seeds for each variant. The poles inside the jam still wait 1.5 s for each probe, which only the second row changed.

## Result

Whole scenarios, on seeds that nothing was tuned on. Rows marked † still had the last change of the table above, and no report of a refusal to the page.

| | before | after |
| --- | --- | --- |
| overloaded-backbone, seeds 21 to 23: good | 0.35, 0.33, 0.31 | 0.65, 0.68, 0.57 |
| admitted good | the same | 0.87, 0.91, 0.78 |
| † arrival-burst, seeds 21 to 23: good | 0.36, 0.38, 0.38 | 0.57, 0.58, 0.67 |
| † its stall ratio | 0.13 to 0.20 | 0.010 to 0.023 |
| † its `recovery_s` | not measured | 54 to 81 |
| † the side-branch jam of `JamCollapseTest`: runs below 0.9 good | 15 of 30 | 2 of 12; 6 reach 0.99 |
| † festival-full, seed 5002: good, kbps | 0.9993, 600 | 0.9991, 601 |
| † festival-full, seed 5001 | 0.9995, 553 | 0.9994, 547, with no refusal |

The targets, 0.99 of the admitted and a recovery within 8 s, are missed. open-festival, many-cameras, restart-under-load and festival-long-tail were not run.

The rule about probes first applied to every site, and `AdmissionAndDampingPreventLayerHerding`, on four poles, then had two herd swings against its limit of one. Retries of so few senders cannot fill a channel,
so all the changes are now confined to radios with over 24 possible contenders.

## Wrong refusals, found in review

**After a jam.** 10 by 10 poles, four feeds and five clips; 15% of the poles are jammed at 0.6 from 40 to 60 s, and 300 viewers tap from 62 to 74 s. The lasting busy ratio, the neighbours' reports and the
spacing of branches all outlast the jam.

| seeds 31 and 32 | good sessions of those viewers | `recovery_s` |
| --- | --- | --- |
| before this entry's changes | 1.00, 1.00 | 1.5, 1.5 |
| with them | 0.84, 0.87 | 12.6, 13.0 |
| no spacing while pauses take under 20% of the time | 0.88, 0.93 | 11.3, 8.2 |
| and no refusal while the pole's recent busy ratio is under 0.5 | 1.00, 0.997 | 2.6, 2.4 |

With the last row, overloaded-backbone had 0.61 and 0.58 good sessions on those seeds, against 0.57 and 0.60. It is kept.

**After a camera's restart.** `admitted_until` belongs to one version, so the next version's query for the live edge is refused. On overloaded-backbone (85 s, taps from 25 to 45 s, seed 31), a camera lost power
for 1 s at 52 s. Of its 60 earlier viewers, 32 froze for 8 to 11 s, and 24 for 22 to 27 s. Admitting any version of a feed that was admitted within 10 s left 2 above 21 s, but raised the median from 10 to 14 s,
and the site's good sessions fell from 0.47 to 0.40. One run cannot decide that, so it was not kept.

## What stands in the way

- **The first two seconds.** 200 viewers of 24 feeds fill the backbone before any pause has lasted, with the longest branches of all. Nothing ends an admitted flow; the newest and least shared should go.
- **Walking.** A viewer whose feed is already at its pole is admitted for nothing, and needs a link at the next pole. On overload, such viewers started 372 branches against 485 admitted ones, and base layers rose from 1.7 to 2.1 s.
- **Old segments.** With pages that start at the live edge, the early admission gave the burst 0.67 to 0.79 good and 0.78 to 0.92 admitted. But such a page has less buffer for its whole session.
- **The signal.** Busy time says nothing where hidden senders saturate a channel at 0.55. The starved poles know of the overload from their queues, and could flag it in their airtime reports.
- **One request for each segment.** A request and its status cost 0.34 ms, against 2.9 ms for the base layer. Those for unpublished segments could wait for another frame to the same neighbour.

## Ending late flows

A flow whose base layer is a whole segment late has frozen its viewers anyway. If it serves one or two of them and no other pole, its pole now ends it while the overload lasts.

| overload, `capture_ratio = 0`, seeds 1 and 2 | good | admitted good |
| --- | --- | --- |
| before | 0.62, 0.53 | 0.83, 0.72 |
| flows of up to two viewers end when 2 s late (kept) | 0.68, 0.62 | 0.89, 0.83 |
| of up to four viewers, when 1.2 s late | 0.62, 0.61 | 0.84, 0.84 |
| and refusals start after a pause of 1 s, from a lower load for long branches | 0.63, 0.64 | 0.84, 0.86 |
| the first row with [overhearing](overhearing.md) | 0.82, 0.82 | 0.96, 0.96 |

Two wrong refusals were fixed with it. Another version of a feed that was admitted within 10 s is admitted, since its viewers are not new. A node whose query for the live edge is refused reports `congestion` at once.

The gain of ending flows is smaller on the whole scenario. Without overhearing, on seeds 3 and 4, that rule alone took good sessions from 0.61 and 0.59 to 0.63 and 0.62, and those among the admitted from 0.82 and 0.80 to 0.85 and 0.86.
[Against 4759d74b](overhearing.md#result), on three other seeds and with other changes, good sessions are no higher: 0.62, 0.66 and 0.62 against 0.63, 0.67 and 0.67.

## A restart under load

In a shortened run, name queries took about 1 s of airtime in each of the four seconds after the restart, while directories were not ready. Then all pages asked for old segments at once, and under two thirds of them played for 14 s.
The violations that were read are all of `base_priority`: a base layer dropped beside a storm of requests and control frames. It is an arrival burst of the whole audience, so pages that start at the live edge come first.

## Jams, again

Two earlier candidates were combined: a pole that is under 60% busy ignores its neighbour's busy time in probes, and penalises at once a neighbour that reports over 87%. On 48 s of jam-detour, five of eight seeds
stayed below 0.99 (0.82 to 0.98); without it, two of five had (0.79, 0.89). Seeds 1 and 5 were in both, and failed in both. It was not kept.

A trace shows that the first neighbours are suspected within 0.5 s. The jammed poles penalise their links after 2 s, but their adverts must leave the jam, and their neighbours' reported busy times are still those from before it.
The poles outside probably learn of the jam's edge one pole at a time, as their trees try each. A penalty for missed hellos would not wait for that; it was not tried.

## With standing requests

[Standing requests](standing-requests.md) have the airtime of a burst by message, and show that only the poles at the centre starve. [Jam detection](jam-detection.md) replaces the attempts above.

### A signal from the starved poles

I expected admission to fail because outer poles cannot see the centre's queues. An oracle tested that: every pole learned at once when any base layer had waited 0.5 s at its sender, and then refused every new branch for 4 s.

| overloaded-backbone for 65 s, with overhearing, seed 1 | good | admitted good | sessions with a refusal |
| --- | --- | --- | --- |
| no admission, three builds | 0.49 to 0.62 | the same | 1 |
| admission by busy time | 0.74 | 0.88 | 255 |
| the oracle | 0.58 | 0.87 | 522 |
| the oracle, once the waits have lasted 3 s | 0.55 | 0.59 | 234 |

So the signal is not what stands in the way, and no flag was added to the airtime reports. Viewers who need no new branch are admitted, and walk. The centre then misses single segments by over 2 s, which a page at a delay of 4.4 s cannot absorb.

The two scenarios also ask for opposite answers to the same measurements. The 90th percentile of a base layer's transit time is 1.2 s at 4 s into arrival-burst, which needs no refusal. It is 1.1 s at 8 s into overloaded-backbone, which needs many.
Admission costs the burst 0.03 good sessions (0.89 against 0.92, five seeds). Refusing only after a pause of 4 s gave 0.90, and 0.87 in place of 0.91 among the admitted.
Ending an overload after 6 s in place of 20 changed no good session on three seeds, and was not kept.

### A restart under load, again

All poles return at 55 s, and their directories are ready at 60 s before and at 58 s now. Milliseconds of airtime in each second, on seed 1; the second trace is without admission:

| | before | now |
| --- | --- | --- |
| name queries, 56 to 60 s | 1,080 to 1,330 | under 110, apart from 370 in the first 2 s |
| segments from before the restart | 60,000 symbols, or 3 s of airtime | a frozen page asks for the edge again; not traced again |
| the directory's pushes and reconciliations, in the next 4 s | 240 to 270 | 420 to 680 |
| queries for the live edge, with their replies, in the next 2 s | 340 | 440 |
| routing, mostly probes, in the next 2 s | 350 | 570 |

A pole asked its neighbours for each page's name while they were catching up too, and they dropped every query. It now asks only those that may be ready.

What remains is one wave: all directories are ready within a second, and every pole then queries every feed while the channel's smoothed busy ratio still says that it is idle. The trees that are built in that second have 620 to 700 senders against 500 before,
and need 42,000 symbols for each segment against 34,000. That is about the site's capacity, so the backlog drains for over 15 s, and admission refuses a tenth of the returning viewers meanwhile.
Five shortened runs had 0, 0, 13, 5 and 0 violations of `base_priority`, the last three with the shorter overload. The next steps would be to pace the directory's repeated pushes by the busy ratio, to spread the first queries over a segment duration,
and to exempt a frozen page's query for the edge from admission.

### The next collapse

`bench/overload_curve.py --seeds 1401`, at d0cbddac. It raises one load at a time on arrival-burst's site, from 12 cameras, no replays, 275 m and 20 s of arrivals. The third and fourth columns are the share of the viewers whose
base layers fit the roofline. Replay viewers choose among 40 clips.

| load | value | 50% busy | 100% busy | good | admitted good | violations |
| --- | --- | --- | --- | --- | --- | --- |
| camera_count | 12 | 1.00 | 1.00 | 0.977 | 0.985 | 0 |
| camera_count | 18 | 0.97 | 1.00 | 0.921 | 0.971 | 0 |
| camera_count | 24 | 0.91 | 1.00 | 0.838 | 0.939 | 0 |
| camera_count | 36 | 0.84 | 1.00 | 0.503 | 0.694 | 0 |
| camera_count | 60 | 0.77 | 0.94 | 0.321 | 0.587 | 0 |
| replay_viewer_count | 50 | 0.99 | 1.00 | 0.947 | 0.986 | 0 |
| replay_viewer_count | 150 | 0.96 | 1.00 | 0.870 | 0.981 | 0 |
| replay_viewer_count | 400 | 0.89 | 1.00 | 0.713 | 0.966 | 0 |
| interference_range_m | 200 | 1.00 | 1.00 | 0.997 | 0.997 | 0 |
| interference_range_m | 350 | 1.00 | 1.00 | 0.934 | 0.970 | 0 |
| interference_range_m | 450 | 1.00 | 1.00 | 0.727 | 0.915 | 0 |
| interference_range_m | 800 | 1.00 | 1.00 | 0.034 | 0.057 | 2738 |
| arrival_time_s | 10 | 1.00 | 1.00 | 0.951 | 0.981 | 0 |
| arrival_time_s | 5 | 1.00 | 1.00 | 0.882 | 0.926 | 0 |
| arrival_time_s | 2 | 1.00 | 1.00 | 0.673 | 0.713 | 0 |
| arrival_time_s | 1 | 1.00 | 1.00 | 0.509 | 0.566 | 0 |

Good sessions do not level off at the roofline's share. They follow the half-busy one to within 0.08 up to 24 cameras, and fall far below it from 36, where admitted viewers freeze too. Replays are refused in time, and spare the admitted.
Arrivals within 2 s outrun admission, which needs a pause of 2 s.

**The next collapse is one contention domain.** At 800 m every radio hears every other, the roofline still fits, and almost nobody plays. It was not traced. Collisions among 156 contenders and the messages of each link are the likely cause, and the roofline counts neither.
38ae53e0 collapses there alike, with 0.035 good sessions and 3,477 violations.

### Result

At d0cbddac, where each page has its own delay, on seeds 1401 to 1403 or the first of them. "Before" is the worst of three seeds at the fixed delay of 6.9 s, so the rows include the effect of shorter buffers.

| | before | good | admitted good | `recovery_s` |
| --- | --- | --- | --- | --- |
| arrival-burst | 0.75 | 0.889, 0.907, 0.905 | 0.93, 0.94, 0.94 | 9.8, 9.3, 11.4 |
| the same without overhearing | 0.57 | 0.831, 0.839 | 0.90, 0.92 | 51, 63 |
| overloaded-backbone | 0.79; 0.94 admitted | 0.819, 0.739, 0.792 | 0.92, 0.87, 0.90 | |
| the same without overhearing | 0.62; 0.85 admitted | 0.646, 0.513 | 0.84, 0.70 | |
| open-festival, for 46 s | 0.94 | 0.957, 0.950 | 0.97, 0.96 | 0 |
| restart-under-load | 34 to 58 s | | | 40.5, with 41 violations |
| jam-detour, for 48 s, seeds 1401 to 1412 | 0.88 | 0.991 to 0.999 | | |

overloaded-backbone is worse than before among the admitted. With each page at its own delay, 38ae53e0 had 0.75 there without overhearing (65 s, seed 1), so the shorter buffers are the likely cause.

With admission turned off and the waiting edge query, shortened runs of seed 1 gave open-festival 0.983, many-cameras 0.999 and festival-long-tail 0.923. The sweep of 100 generated sites, and the cases about partial jams,
dropped base layers and the 10% margin, were not run again.

[backbone-messages.md](backbone-messages.md) continues this, and traces the collapse of one contention domain.
