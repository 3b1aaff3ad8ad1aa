# The independent check of the promises

The check started from the five promises and the statements in `docs/`, which
`docs/promises.md` now lists. It had three parts: a reading of the forwarder, link, cache and consumer; a
recorded history of real clients under faults; and new tests for floods and for the 10% margin.

## Found by reading

The random fault sweeps had found none of these. Their floods ask only for names that do not exist, and
the harmful requests here are well-formed ones for video that does.

| defect | effect | fix |
| --- | --- | --- |
| A phone's quota limited its concurrent requests, not their rate | One phone sending 10 frames a second froze another viewer for 16 s | A phone that takes base layers at over 16 times real time is served last |
| Every phone in range answered a broadcast block request | 32 s frozen, 46 s to start | A phone answers only neighbours whose peer query it has heard |
| A peer that had lost its pole still accepted requests | Its client never tried another peer | A timeout with no base layer rejects the peer |
| A manifest from a live-edge reply did not verify the held symbols | The fetch timed out while holding all its data | They are verified whenever an entry gets its manifest |
| Undefined refusal codes were accepted | Clients saw the error "unknown" | They are malformed |
| `ControlOutbox` read the front of an empty queue | Undefined behaviour; not reproduced | The conditions were reordered |
| A flow with no available layer could wrap its ceiling below 0 | A loop of 4 billion steps under overload; not reproduced | The count is at least 1 |

A phone that sends peer queries as well as broadcast requests still draws every neighbour's reply.

## Real processes

The first history broke no promise, but was slow. The tunnels lost 5% of their datagrams, while the
forwarder assumed that a wire loses none: each repair round of a transfer waited 7.5 s. One viewer also
limited transfers to 4% of an idle tunnel. The two were fixed together, and measured once:

| | before | after |
| --- | --- | --- |
| `get` with a 3 s timeout: saved / timed out | 19 / 9 | 171 / 0 |
| the camera's custody backlog | 8-9 MB | 0.5 MB |
| the whole check | 431 s | 99 s |

Five histories, of seeds 1 to 3 and 1,500 to 2,600 requests each, broke no promise. One of them, and 100
seeds of `bench/fault_sweep.py`, ran with the node's core modules under ASan and UBSan, with no report. The
gateway, runtime, media and testbed code was not instrumented in those runs.

## The flood

The first flood used two running feeds, and passed. But its requests merged, and pending state peaked at
99 KiB of 2,048, so it tested no quota. With 99 stalled feeds added, the viewer froze for 30 s of 50:

| change | frozen, s |
| --- | --- |
| none | 29.6 |
| a phone forwards at most 16 segments for peers, and keeps the rest of its quota at the pole | 0.9 |
| and a pole gives a larger quota to a feed whose segments are arriving | 0 |

A clip that no nearby pole has cached gets no such preference, so a flood of this size may still delay it.
The first hour also grew by 0.6 MiB on each node. With caches small enough to fill, the growth from minute 10
to 60 is under 50 KiB, so it was probably the cache's index.

## The 10% margin

All three sites stall at 10%. The first guess, that enhancement layers were to blame, was wrong: with
playback limited to the base layer the chain still stalled 27-41% of the time. On the chain, 75% of the
block requests collided, and poles declared a working neighbour silent 176 times in 120 s. On the longer
path that caused 82 changes of parent.

Worst stall ratios of two seeds, with base layers of 1,900 kbps (chain) and 1,150 kbps (hidden flow):

| change | chain | hidden flow |
| --- | --- | --- |
| none | 0.38, 0.86 | 0.15, 0.30 |
| silence timeout of 2 s; all rows below include it | 0.10, 0.55 | 0.92, 0.68 |
| polls after 750 ms | 1.0, 1.0 | 1.0, 1.0 |
| polls after 60 ms | 0.02, 0.17 | 0.13, 0.13 |
| cut-through | 1.0, 1.0 | 0.01, 0.01 |
| live lag of 4 s | 0.24, 0.51 | 0.16, 0.45 |
| no enhancement traffic, and a start delayed to 6.4 s | 0, 0 | 0.48, 0.16 |
| the same with cut-through, paced at 1.1 times the base rate | 1.0, 1.0 | 1.0, 1.0 |

None met the promise, so none was kept. Slower polls were the second wrong guess: a frame that exhausts
its retries holds up a whole layer until the next poll. Raw frames need no feedback, so the next thing to
try is repair that the sender starts from its driver's failure counts.

The margin that plays without a stall moves with small changes to the forwarder. Over four builds, the
chain at 50% had no stall in 1, 5, 4 and 5 of five seeds, and at 100% in 5, 5, 4 and 5. The test therefore
uses 250%, which held in all four. That is a regression guard, not the promise.

## A second review of replaced tests

| test | commit | verdict |
| --- | --- | --- |
| The manifest fuzzer's invariant | 8b2e4df | As strict for forgeries, but weaker in one way: any other packet of the publisher, such as the stream record among its seeds, could have verified as a manifest unnoticed. It now checks the name too. |
| `ReplayDoesNotKeepDeadPole` | 8d731c7 | Weaker: one rejected replay satisfied it. It now requires the rejection of every older beacon. |
| `ChallengeDefeatsReplayFromBeforeRestart` | 8d731c7 | Stricter. It checks right after each replay, not 500 ms later, and its check of beacon 2 implies the old one of beacon 1. |
| The mock RTSP camera | bcabcda | As strict: the assertions and the 45 ms limit are unchanged. Neither version declares a true offset between the tracks, so neither shows that one is honoured. |

All six fuzz targets then ran for 10 minutes with no report: tlv 2.4 million inputs, link_frame 8.4, node 11.4,
manifest 19.6, vp9 24.3 and custody 8.5. The node target adds valid credentials to mutated frames.

## Links with 88% loss

Seed 549 of the fault sweep violated `custody`. Its site, with other seeds, failed in 26 of 30 runs. Retries
towards lossy poles filled each driver's queue, so good neighbours seemed silent, and their x32 penalty
exceeded the x4 of a lossy link: routes then preferred the worst links.

| change | failed runs |
| --- | --- |
| none | 20 of 20 |
| frames for lossy links go one at a time, control frames last | 12 of 20 |
| and transfers last | 8 of 20 |
| and fewer probes of lossy neighbours (not kept) | 10 of 20 |
| only: x32 for heavy loss, a capped search radius, no searches for a departed publisher's offers | 22 of 30 |
| all that were kept | 3 of 30; 3 of 16 on a later build |

Seeds 1 to 2,000 then had no `custody` violation. In the remaining runs of that site that were traced, the request
went to a lossy custodian although a good one existed. Searching again after a silence is the next thing to try.
The site of seed 1108 also fails in about 1 run of 30, where a fetch shares a paced, saturated channel with custody.

Keeping an overdue base layer for 3 s seemed to cut `base_priority` failures from 11 to 2 in 1,000 sites. That
figure was wrong: the change also postponed the drop event that the check reads.

## The check after bids, prices and hop authentication

A model that wrote none of the code read the changes from 8c4e039 to 065bc32, chiefly those to the forwarder, link
and routing. All figures are from 065bc32 unless they name another commit.

| defect | effect | outcome |
| --- | --- | --- |
| One phone could inflate its pole's viewer count, which sets prices and the cell's feedback rate. The faulty-phone tests sent only urgent playback requests, which are not counted | At 240 requests a second, other viewers froze or took 5.2 s to start (e366240) | A quota for each phone: 0.7 s and no freeze. That load still holds the cell at the base layer |
| An overdue base layer was extended before its drop was reported | The `base_priority` check could hardly fire | The first missed deadline is reported |
| The transit time had no cap | After an outage, polls would be deferred past their deadlines; not reproduced | Capped at 2.5 s |
| A lossy link that recovered lost its deferred frames | Uncounted drops; not reproduced | They are sent |
| Shedding a delivery frees its bytes at once, but its entry only later | At the entry limit, one request sheds all of a face's enhancement deliveries and is still refused; not reproduced | Open. It applies to `cdn` too |

The baselines share the routing, and `cdn` the poll timing. From 8c4e039 to 20c3384, over four seeds with a quarter
of the audience, the `good_session_ratio` of `cdn` went from 0.40 to 0.31 on `slow-backbone` and from 0.70 to 0.68
on `two-fields`; that of `ndn` stayed at 0.15, and went from 0.58 to 0.55. Seeds differ by more than that.

### Real processes

`tests/e2e/test_promises.py` ran as it is, and with its checks on another schedule. That one has 15% loss and two or three
faults at once, of 0.3 to 12 s, which also hit the camera. Its withdrawal is made on a partitioned publisher that is
killed as soon as it confirms.

| schedule | seed | faults | requests | violations of promises 1 to 4 | longest gap in a live session, s |
| --- | --- | --- | --- | --- | --- |
| one fault at a time | 23 | 12 | 1,980 | 0 | 2.8 |
| overlapping faults | 24 | 37 | 2,491 | 0 | 13.1 |

Seeds 21 and 22 passed on 44ff34d, with 4,642 requests.

### The 10% margin on other sites

Promise 5 does not hold at 10% on three sites that no change was tuned on. Each feed has the default layers with no
size jitter, and six viewers at its last pole. Hops are about 80 m, runs last 120 s, and the seeds are 11 to 15.

| site | feeds | hops | loss | aggregation |
| --- | --- | --- | --- | --- |
| shared chain | 3, on one path | 4 | 10% | 4 |
| lossy chain | 1 | 6 | 25% | 1 |
| crossing | 2, at right angles through their second pole | 3 each | 10% | 4 |

"Spare" is how far the raw flows of all feeds can grow together, which is less than one can grow beside the others. It
omits custody off the path, which may add a fourth hop at the crossing. `measure_raw_goodput_kbps` counts a frame for
every path through its receiver, so it is wrong for paths that share a node; a copy that marks each flow's frames
measured these.

| site | backbone, Mbit/s | spare | runs with no stall | worst stall ratio | worst startup, s |
| --- | --- | --- | --- | --- | --- |
| shared chain | 5 | 15% | 1 of 5 | 2.9% | 3.1 |
| shared chain | 5.3 | 17% | 4 of 5 | 0.5% | 1.5 |
| shared chain | 5.6 | 24% | 4 of 5 | 2.0% | 2.6 |
| shared chain | 6 | 32% | 5 of 5 | 0.0% | 3.1 |
| shared chain | 7 | 52% | 5 of 5 | 0.0% | 0.9 |
| shared chain | 8 | 75% | 5 of 5 | 0.0% | 0.7 |
| lossy chain | 2.5 | -1% | 2 of 5 | 36.4% | 4.3 |
| lossy chain | 3 | 15% | 2 of 5 | 2.6% | 4.6 |
| lossy chain | 3.5 | 34% | 5 of 5 | 0.0% | 5.3 |
| lossy chain | 4 | 51% | 5 of 5 | 0.0% | 2.3 |
| lossy chain | 5 | 86% | 5 of 5 | 0.0% | 1.7 |
| lossy chain | 6 | 122% | 5 of 5 | 0.0% | 4.1 |
| crossing | 3.5 | 64% | 2 of 5 | 100.0% | 21.5 |
| crossing | 4 | 88% | 2 of 5 | 100.0% | 7.3 |
| crossing | 4.3 | 101% | 3 of 5 | 79.0% | 0.7 |
| crossing | 4.6 | 116% | 4 of 5 | 1.9% | 0.7 |
| crossing | 5 | 134% | 4 of 5 | 0.6% | 0.7 |
| crossing | 6 | 176% | 5 of 5 | 0.0% | 0.7 |

No run had a `base_priority` violation. The crossing suffers a congestion collapse: in the worst runs of 44ff34d,
two thirds of the unicasts collided and control airtime tripled, with 1% of the airtime spent on enhancement layers.
Without probing, batching or priorities it was no better, and both baselines collapsed too.

## The check after base distress, live starts and custody batching

A model that wrote none of the node's code read the source changes from eb630e3 to 567036d. Figures are from 567036d
unless they name another commit.

| defect | effect | outcome |
| --- | --- | --- |
| Phones that waited for a dead camera counted as late receivers | The cell's other feeds fell from 2,754 to 978 kbps (86f56f3) | Only a segment whose manifest the pole has counts: 2,750 kbps |
| The same, when the publisher dies in the middle of a base layer | 619 and 820 kbps in place of 2,808, at 2 of 31 kill times 10 ms apart. The earlier code does it too | The pole must have the whole base layer (fa86a4a): 2,804 or more |
| A replica took a neighbour with fewer records to be behind, but a withdrawal can lower the count | A pole that missed the withdrawal did not reconcile while clips were being published | The deferral is bounded at 8 s |
| Renewed requests for a segment that never arrives paused enhancement layers over three hops, with no limit | Not reproduced | A budget, for segments with no manifest |
| A peer could report any transit time | The longest live lag for its client; not reproduced | Capped at 2.5 s |
| No fuzz target got past the tag of a routing message | Routing records had never been fuzzed | The `routing` target |

A suspected wrap of an offer's fetch delay was wrong: only custodians send probes, and only publishers have live edges.

Four targets ran for 10 minutes with no report: link_frame 7.3 million inputs, node 9.7, custody 4.2 (it includes the
decompression of pushes) and routing 0.9. The last reaches the parsers of alerts, airtime reports and holder answers,
but no answer reached a running search. The parsers of the other three targets had not changed.

The baselines share the live start and the routing. Over four seeds with a quarter of the audience, they moved less
than seeds differ:

| scenario | strategy | good ratio, before and after | kbps, before and after |
| --- | --- | --- | --- |
| slow-backbone | cdn | 0.28, 0.28 | 429, 418 |
| slow-backbone | ndn | 0.16, 0.18 | 200, 208 |
| two-fields | cdn | 0.65, 0.64 | 1,244, 1,188 |
| two-fields | ndn | 0.57, 0.57 | 557, 581 |

### Real processes

The overlapping schedule has 15% loss and two or three faults at once, of 0.3 to 12 s. Once it kills all six poles. It
withdraws a name with two versions while one pole is dead and another partitioned. It also publishes clips throughout
the faults, 21 in all, and each was fetched afterwards with no publisher and no cache.

| schedule | seed | faults | requests | violations of promises 1 to 4 | longest gap in a live session, s |
| --- | --- | --- | --- | --- | --- |
| one fault at a time | 31 | 12 | 1,811 | 0 | 2.8 |
| overlapping faults | 32 | 41 | 2,177 | 0 | 13.5 |
| overlapping faults | 33 | 43 | 2,333 | 0 | 25.7 |

In each gap above 6 s the faults had cut every path from the camera, and playback resumed within 1 s of their end.
These runs have no radio, so they say nothing about promise 5, and they do not measure the caps of promise 4.

### What counts as a drop for lack of capacity

| event | verdict |
| --- | --- |
| The receiver was killed or paused throughout the wait | Excluded, by the check and from the scenario's faults |
| A broadcast ends in a refusal, or expires while its node is paused | Excluded, as for unicast |
| The request of a viewer that is already frozen arrives late, and expires | Counted: it has a deadline too, and the viewer stays frozen |

A violation needs enhancement traffic in each of four seconds, so a pause can clear it without saving the base layer.
Judge pauses by stall ratios too.

### Edited tests

| test | verdict |
| --- | --- |
| `CustodyMessagesTest` | Stricter. The size limits moved to the tests of split messages, which check every part |
| `HolderSearchTest` | Stricter: it also checks the early report of a degraded holder |
| `AirtimeReportTest`, `NeighborTest`, `SessionTest`, `LiveStartTest` | As strict; only fields, signatures or helpers changed |
| `BaseDistressTest.LargeMeshPausesLaterAndOneHop` | As strict: an exact set of nodes, for a deliberate change of scope |
| `FaultyPhoneTest` | Stricter: it also requires 1,500 kbps |
| `SpareCapacityTest` | As strict: the margin is still between 10% and 12%, with a finer search of paces |
| `bench/custody/three-days.toml` | Harder: 40 clips a second in place of 4 |

### The calibration of the 10% margin

It follows the definition, and in all six layouts the three nearest poles lie on the path, so base custody adds no bytes.
Two errors were measured at 86f56f3:

- Hops forwarded only every 1 ms, and paces were 0.25% of the link rate apart. With 100 µs and a third of that step, sites
  13, 12 and 24 carried 2.0%, 4.6% and 9.1% more. The search now tries both intervals, at paces 0.4% apart.
- Only the measured flow's goodput is checked, so it may displace its competitor. With both flows at the calibrated rate,
  the worst window delivered 98%, 94%, 93%, 89% and 79% of it on sites 2, 4, 22, 3 and 14. Sites with two paths can
  therefore be harder than 10%. This remains.

After the last fixes (754b7e0), the overlapping schedule passed again with seeds 41 and 42, and so did peak-faults on 1,000
processes with seed 104.

## The check after the airtime controller, browsers and node admission

A model that wrote none of the node's code made this check. All figures are from 17ec93c, on a host with a load average of 27 to 40 on 32 cores.

### Gaps in the checker of real processes

| `tests/e2e/test_promises.py` accepted | it now requires |
| --- | --- |
| A successful `get`, session or HLS request that omitted a clip's segment | Every segment, and no hole in a feed's `get` |
| `not_found` or `withdrawn` for video in custody, as from an empty pole that answers too early | Neither, unless the pole was partitioned just after it lost its disk |
| Any duration of a request that overlapped a pause | The deadline, plus the paused time |
| A withdrawn clip that returned within 60 s. No old disk image had that clip | The images have it, and a node that has refused it never serves it again, with the same exception |
| A node that only timed out after the faults | Each pole and phone then serves a clip |

Each of the first four checks failed on a recorded history with one altered request. The test still checks no deadline for a whole
export or session, accepts any export that lists a gap of unknown length, and does not measure the caps of promise 4.

| seed | rounds | checker | faults | requests | violations of promises 1 to 4 | longest gap in a live session, s |
| --- | --- | --- | --- | --- | --- | --- |
| 7101 | 2 | old | 20 | 1,964 | 0 | 5.7 |
| 7102 | 2 | new | 20 | 1,963 | 0 | 6.2 |
| 7103 | 6 | new | 68 | 4,831 | 0 | 8.0 |
| 7104 | 2 | new | 20 | 2,088 | 0 | 6.0 |
| 7105 | 3 | new | 32 | 2,683 | 0 | 7.0 |
| 1 | 2 | new | 20 | 1,961 | 0 | 5.3 |

Each seed ran once.

### Promise 5 against control runs

Three new sites ran for 140 s with all layers and with `--layers 1`, each also in a harder form. A separate script recomputed digests, order,
deadlines and good sessions from the events. It agreed with `summary.json` on the good sessions of all 74 runs that it compared, and found no
violation of promises 1, 2 or 4. Cells are good sessions on seeds 151 to 153.

| site | viewers | all layers | control |
| --- | --- | --- | --- |
| A ring at 48 Mbit/s; its short side dies and its long side is jammed by 50% | 60 | 60, 60, 60 | 60, 60, 60 |
| the same at 24 Mbit/s and 60% | 60 | 60, **59**, 60 | 60, 60, 60 |
| A grid at 72 Mbit/s with opposite feeds; a replay burst meets a pause, a wipe and 40% loss | 140 | 140, 140, 140 | 140, 140, 139 |
| the same at 36 Mbit/s | 140 | 140, 140, **136** | 133, 140, 139 |
| The jammed cell below | 68 | 68, 68, 68 | 68, 68, 68 |
| the same with jams of 70% and 75%, which base layers alone do not survive | 68 | **6, 13, 1** | 20, 46, 4 |

    duration_s = 140
    relays.grid = { columns = 3, rows = 2, spacing_m = 80, jitter_m = 3 }
    radio.access = { unicast_mbps = 54, broadcast_mbps = 24 }
    cameras = [{ name = "/site/live/a", pole = "pole-0" }, { name = "/site/live/b", pole = "pole-0" }, { name = "/site/live/c", pole = "pole-3" },
      { name = "/site/live/d", pole = "pole-3" }, { name = "/site/live/e", pole = "pole-1" }, { name = "/site/live/f", pole = "pole-4" }]
    audience = [{ count = 60, area = { center = [160, 80], radius_m = 20 }, watch = ["/site/live/*"], start_s = [15, 30] },
      { count = 8, client = "browser", area = { center = [160, 80], radius_m = 20 }, watch = ["/site/live/*"], start_s = [15, 30] }]
    faults = [{ at_s = 55, for_s = 20, action = "jam", rate = 0.5, target = { poles = ["pole-5"] } },
      { at_s = 100, for_s = 20, action = "jam", rate = 0.6, target = { poles = ["pole-5"] } },
      { at_s = 50, for_s = 60, action = "corrupt", rate = 0.1, target = { poles = ["pole-4"] } }]

**This cell breaks promise 5.** Seed 152 had a `base_priority` violation, so seeds 151 to 200 were run. On seed 169 the pole spent 22-24% of the
channel on enhancement layers in the first 2 s of the 60% jam, and 31 viewers stalled; the control run had no stall. Broadcasts released at a
beacon and the jammer both go before phones' requests, and `measure_lateness` sees a base layer only once its request has arrived. That cause is
inferred from the airtime samples and from the effect of a prototype, the commit "Pause enhancement layers on a saturated access radio", which is now part of the forwarder. In `FaceScheduler::update_allocation`, it pauses enhancement layers
for 200 ms whenever an access radio's `recent_busy_ratio` exceeds 0.9.

| of 50 seeds | 17ec93c | prototype |
| --- | --- | --- |
| runs with a `base_priority` violation | 4 | 0 |
| runs with a bad session | 4; their control runs had none | 1 |
| lowest `good_session_ratio` | 0.397 | 0.971 |
| frozen time of all viewers, s | 216 | 21 |

It costs about 2% of the cell's bit rate. It changed neither the good sessions nor the bit rate of `front-row` and `harsh-radio` on seeds 1 and 2, and
no other scenario was measured.

Two more findings:

- `harsh-radio` with seed 1 has 0.977 good sessions, and its control run 1.0. The cause was not traced.
- In two control runs of the cell, one viewer lost 8 s. In the one that was traced, a response to a browser stopped in its body. The web player aborts
  after 1 s with no bytes, but `BrowserSession::on_segment_timeout` waits up to 10 s once a body has begun, so the model is pessimistic there.

### Edited tests

| test | verdict |
| --- | --- |
| `FetchTest.PollutedRepairSymbolsAreRejectedAndReplaced` | The same assertions, but the default configuration lost its test. A second case has admission on and requires three correct layers for each phone: 41 of 41 seeds pass |
| `NodeAdmissionTest` | Weaker: its bound had risen from 0.4 to 1 s. It is 0.4 s again; the worst of 31 seeds has 0.28 s |
| `test_wifi.py` | Stricter: an exact set of priorities for each radio. Read, not run |
| The demo's pole kill | As strict about delivery: a stall with an empty buffer or at a gap counts, and another test shows that the counter fires. It ignores a decoder's stall with 1 s buffered, which the demo's 30 s test still counts. Read, not run |
| `SpareCapacityTest` | Identical on the default seed. On other seeds the margin is that of the file's seed, with the same poles and loss rates |
| `FaceSchedulerTest.UrgentBaseLayerCausesAPauseSoonerButNotForAPhone` | Stricter: its assertion of no pause could pass before the first check had run |

### After the last fixes

The pause for a saturated access radio is in f25a21d. On that commit, the check of real processes passed with fault seeds 7111 and 7112, once each.

## The check with browsers

A model that had written none of the code made this check, with its own recorder and checker, which are not in the repository. It also wrote the
two fixes below, and nobody else has reviewed them.

Six poles in a ladder, four publishers and three phones with nodes ran in network namespaces, with 5% loss on the backbone. Each pole had a
74 Mbit/s cell. The other clients were 36 pages (the shipped `Channel` and `Session` with a model decoder), 12 HLS clients, two headless Chromiums
and six clients of the control socket. For 150 s, up to three faults of 0.3 to 18 s overlapped: kills, also of all poles, pauses, wipes, old disk
images and partitions. Only two of the poles lost disks. Meanwhile phones roamed, one clip was withdrawn and one replaced, and a feed's camera lost power twice.

| promise | what the record had to show |
| --- | --- |
| 1 | Each layer has the encoder's digest, and each MP4 sample that layer's bytes. Chromium's pictures show the barcode of their version and position. New versions and withdrawals apply in time |
| 2 | Layers start at the base. Segments rise in sessions, playlists and Chromium's pictures, and a decoder gets no gap without a seek |
| 3 | Every acknowledged layer is served with the publishers and two poles off. No `not_found`, `withdrawn` or `end` is false |
| 4 | Requests end by their deadlines, every viewer plays within 15 s of the last fault, and tables stay within their caps. The load filled only 23 of 4,096 pending entries |
| 5 | 20 pages play on from 10 s after their cell falls to 11 Mbit/s, of which base layers take about 60% |

The checker found each of 11 faults that were planted in a record, such as one flipped bit or a picture that was one frame off.

| defect, on seed 9101 | effect | fix |
| --- | --- | --- |
| A page that reconnected frozen was skipped ahead without `is_jump` | 33 times in one run. Chromium stayed frozen for 8 s more and replaced its decoder. The simulated page has no decoder, and played on | Such a page resumes with a jump |
| The live edge of a replaced feed with no final record counted as its end | A pole ended a feed of 41 segments at segment 3, probably the edge of an old disk image | It ends at the first later segment that does not arrive within 8 s |

| seed | commit | faults | deliveries compared | Chromium's pictures | violations of promises 1 to 4 |
| --- | --- | --- | --- | --- | --- |
| 9101 | d5c727b | 30 | 9,222 | 1,174 | 35, above |
| 9102 | the fixes, with 10 s in place of 8 | 29 | 8,563 | 1,183 | 3 pages froze for over 2 s at a feed's true end |
| 9103 | b307ca3 | 27 | 9,408 | 1,366 | 0 |
| 9105, for 330 s | b307ca3 | 63 | 15,931 | 2,463 | 0 |
| 9106, mostly pauses | c1b8705 | 51 | 7,364 | 1,085 | 0 |
| 9107 | 8e7207d | 26 | 9,330 | 1,486 | 0 |
| 9108 | 114e940 | 27 | 8,576 | 1,334 | 0 |
| 9109 | 114e940 | 32 | 8,809 | 1,316 | 0 |

Seeds 9110 and 9111 at 1079b9a also had no violation of promises 1 to 4.

The checker accepts `not_found` from a pole that is cut off just after it lost its disk or after a publication; seed 9108 had 17, from a pole that was wiped during its partition.
That is documented, but `not_ready` would be the right answer of an empty pole. The first two runs
also exposed three errors of the harness, and 103 deliveries of seed 9101 had no reference data. The first attempt at seed 9105 was lost, apparently
to a SIGHUP that a paused pole got when the launching shell ended. A pole that restarts after a change of camera lowers a live playlist's
sequence numbers; `docs/reference/gateway.md` now says so.

### Promise 5 fails after a sharp fall of a cell's rate

Every run violated it, and the worst page was frozen for 9.5 to 10.5 s of 30. These are mean frozen seconds of 20 pages at b307ca3, from one run:

| the rate falls from 74 Mbit/s to | 0-10 s | 10-20 s | 20-30 s | 30-70 s |
| --- | --- | --- | --- | --- |
| 25 Mbit/s | 0 | 0 | 0 | 0 |
| 11 Mbit/s, base layers alone | 0 | 0 | 0 | 0 |
| 11 Mbit/s | 3.6 | 3.8 | 0.6 | 0.2 |
| 11 Mbit/s, with the trial below | 3.5 | 3.4 | 0.6 | 0.4 |

Four-layer segments that are in the kernel take 8 s, but the pole also sends three layers 13 s after the fall. A veth reports no busy time, so
a radio that does may fare better. `ResponseQueue` measures goodput only while responses wait, which was the first guess. Counting 12 overdue
transfers that make progress as saturation too gained almost nothing, and was not kept. This is open.

### Earlier cases and the quick start

All 30 scripts that reproduce earlier faults passed unchanged at d5c727b and at 114e940. In a fresh clone of b307ca3, `scripts/demo`, the walk-through of
`scripts/local-site` and the README's `simulate` worked as written. The build printed two compiler warnings.

## An empty pole in a partition

It now answers `not_ready` until it has a record or has reconciled with a pole. Refusing on every empty pole would also cover two poles that are wiped together,
but nothing tells them from a new site, which must answer `not_found`.

## Fault sites 549, 400101, 400252 and 400307

Site 549 failed its audit with 5 of 48 start times of its jam, 0.01 s apart. The others are the failures among seeds 400001 to 401000 at d30e06f, where 710198 already passed.

| site | cause | change |
| --- | --- | --- |
| 549, 3 runs | The fetch shared a transfer share of 1.7% with custody, on a channel that was 60% idle | A client's transfer becomes urgent after half of its timeout |
| 549, 2 runs | The searcher's only good neighbour had an empty control budget, and its broadcast of the answer did not arrive | An acknowledged unicast too |
| 400307 | A table of 32 entries refused the audit three times in 40 ms | A client's transfer waits for an entry |
| 400101 | A late pole lost 63% of its frames, and a neighbour missed most renewals of its pause | Faster renewals on a channel with idle time |
| 400252 | A phone lost 83% of its frames, and its pole paused over 2 s later. Each repeated request probably restarts the wait | None. It passes at b200927, probably by chance |

With the first two changes, which were not measured apart, 549 failed 1 of 100 timings, by `no_route`, and at b200927 none of 48. Faster renewals raised the mean p99 stall ratio of an overloaded
chain from 0.31 to 0.41 over eight seeds, so they apply only beside light base layers. A build with the four changes passed seeds 401001 to 402000.

## Independent check of df3a18c

A model that wrote none of the code repeated the recording of real daemons, nodes, pages, HLS clients and Chromium, and reviewed the changes since d30e06f.
The checks cover the five promises, replacement, withdrawal, truthful refusals and recovery within 15 s. The host's load average was 40 to 60 on 32 cores; no failure was attributed to it.

| seed | faults | deliveries compared | Chromium's pictures | late segments discarded | violations of promises 1 to 5 | planted faults found |
| --- | --- | --- | --- | --- | --- | --- |
| 9131 | 25 | 8,700 | 1,157 | 15 | 0 | 11 of 11 |
| 9132 | 29 | 9,023 | 1,316 | 13 | 0 | 11 of 11 |

No page discarded more than two segments in a row, or froze after the fall to 11 Mbit/s. The load filled at most 26 pending entries, and the checker does not enforce the 8 s live delay.
Seed 9132 was recorded twice. The first time, the harness took a restarted camera's old version for its new one and so saved no reference data for the new one. 528 comparisons failed.

### Layer herding has regressed

`AdmissionAndDampingPreventLayerHerding` allows one swing, and its own seed has none. This is its site with every mechanism on, over seeds 9141 to 9190:

| build | seeds with over one swing | mean swings | most swings | kbps |
| --- | --- | --- | --- | --- |
| before these changes | 7 | 0.52 | 4 | 1,417 |
| 6afe10c | 6 | 0.54 | 8 | 1,412 |
| df3a18c | 20 | 2.58 | 17 | 1,675 |
| df3a18c without the doubled `slow_transfer_time` | 15 | 1.62 | 11 | 1,489 |
| df3a18c without charging saturated TCP its measured time | 16 | 1.68 | 14 | 1,694 |
| df3a18c without the background queue | 15 | 1.68 | 13 | 1,666 |
| df3a18c without all three | 9 | 1.14 | 17 | 1,434 |

Each single reversal is within the noise of 50 seeds, and the mechanism was not traced. This is open.

Commit 2b4788f weakened that test's ablation after it had shown no herding on the test's seed. The test no longer needs it: with the due-layer priority and the idle-slot pause left on,
the ablation has 24 swings on that seed. Over it and seeds 9141 to 9147, the commit raises the ablation's mean from 20 to 27 swings.
The test itself uses nodes, and did fail when that commit was reverted. [failure-detection.md](failure-detection.md) has what replaced it.

### An empty pole can still answer `not_found`

With real daemons, a wiped and isolated pole answered `not_ready` for an acknowledged clip. Chromium showed "No signal", and played once the other poles returned. Two cases gave a false `not_found`,
as `docs/design/directory.md` allows: a restart after a phone had offered another clip's record, because `offered_record_count_` is not stored, and a second wiped pole as the only neighbour.
The count is now stored. After that fix and two to layer control, the same check of 8b8def7 on seed 9133 found no violation, and detected all 11 planted faults.

## The check with overhearing, parts, thinning, distant copies and credentials

A model that wrote none of the product made this check. It also wrote the new recorder, the changes to the checker and the fix of readiness below, and nobody else has reviewed them.

### What the recorders did not exercise

Both ran over point-to-point tunnels, with whole segments, no access radio and no tablet, and few custodians stayed up for the 5 minutes that precede a distant copy.
They now record six counters. These are sums over all nodes:

| counter | `record_history.py`, seed 4806 | `record_radio_history.py`, seed 4804 |
| --- | --- | --- |
| `forwarder.captured_frames` | 0 | 4,980,336 |
| `forwarder.shared_symbols` | 0 | 155,032 |
| `forwarder.parted_segments` | 0 | 3,181 |
| `gateway.segment_slices` | 0 | 1,104 |
| `gateway.segments_thinned` | 0 | 469 |
| `custody.distant_copies` | 0 | 564 |

### The new recorder

`record_radio_history.py` runs 18 poles, seven publishers and two phones for 540 s, with the clients and faults of both earlier recorders. A run fails if one of those counters stays 0.

| mechanism | how it is exercised | what the record must show |
| --- | --- | --- |
| overhearing | Each node has a TUN interface and a monitor interface. A relay process hands each unicast to the other nodes in range as a radiotap frame, so the daemon's own packet socket and filter run. A monitor loses 10% more, and gets 0.1% with an altered byte | The existing checks of digests, order and deadlines |
| parts | Two feeds have `--parts 4` and `--parts 2`. Six pages ask for slices, and change poles, within a segment if they can | Each slice has the published pictures of its quarters, and their timestamp. One with no key picture directly follows what the decoder has, with no more layers, also after a change of pole |
| thinning | Seven pages share two access radios of 1.2 Mbit/s | A thinned segment has exactly the even pictures of the published base layer, and only for a page that accepts it |
| distant copies | The publishers stand at one end of six columns. The six nearest poles do not restart in the first 330 s | Each stored copy outside custody is served whole by its pole alone. None counts among the three copies |
| credentials | Three desks and two safety officers use `/api/crew` at random poles. Two are revoked, and one expires | No request succeeds beyond its scope, or where its credential's end must be known. A revoked one's replays and announcements stop. A confirmed replay of acknowledged video is retrievable at the end |

The medium models loss alone, so these runs say nothing about promise 5, and they fill under 100 pending entries. The pages are Python models, which check pictures but not sound.
A slice of a segment that its camera never completed has no reference data: 3 of about 1,800 slices and thinned segments on seed 4803.

The first version had one relay process and feeds of about 1 Mbit/s each. That process took a whole core, poles rated their links as lossy, and nearly all deliveries had one layer. Four processes and smaller feeds cured it.

### Review of the changes for estimated lengths

| change | verdict |
| --- | --- |
| 0cb75cdf records `is_length_estimated` | Right, but from then on nothing checked an estimate that was too short. After the faults, every length must now include all acknowledged segments |
| 204df08a compares a playback's end with the signed length | As strict as the promise: the acknowledged count still bounds it from below. Two other checks still took the highest estimate. That exceeded the acknowledged count, so they silently skipped the feed's availability and its stalls. All three now use one function |
| the count of three copies (older) | Softer than the promise once distant copies existed: it counted any stored copy. It now counts the custody ledger's |
| b0e5b58b, readiness | Its test is sound, but the fix [had two gaps](bug-restarted-poles-serve-withdrawn-video.md), which gave wrong answers. Both are fixed |

The checker must accept `over_capacity`, which the earlier sites never gave. The first version excused any gap between two deliveries in which one arrived, in all three recorders. A review found that this hid a stall after a single refusal.
A pole sends the error once, however long the refusal lasts, so the record cannot show refusals that keep coming. The checker now excuses 20 s of a stall only on a pole with an access radio, after the refusal, and if that radio carried
ten segments for other viewers in those 20 s. With that rule, the records of seeds 4804, 4807 and 4809 have no new violation. Seed 4803 has one: a page waited for 54 s on a radio with room for about two viewers, one of
which was admitted and waited for a silent camera. An admitted viewer keeps its share, so that is documented behaviour, but the rule was left as it is.

### Results before the last changes

| recorder | seed | commit | faults | operations | segments compared | violations |
| --- | --- | --- | --- | --- | --- | --- |
| core | 4801 | db3282f8 | 19 | 6,130 | 4,559 | 0 |
| radio | 4803 | db3282f8 | 61 | 17,701 | 13,466 | The refused page above |
| radio | 4804 | db3282f8 with the readiness fix | 83 | 18,212 | 15,289 | 0 |
| radio, 9 poles for 240 s, bursts of 200 requests | 4805 | e0193ebb | 41 | 8,244 | 5,544 | A pole in a partition served a withdrawn clip twice, which is a documented limit. Too short for a distant copy |
| tunnels | 4806 | e0193ebb | 27 | 6,680 | 4,862 | An export on a phone whose only pole was dead lacked the newest version. It exited with 3 and `is_list_complete` false, so the answer was truthful |
| radio, with up to seven faults at once | 4807 | the same, with two poles sharing a repair | 126 | 15,807 | 11,855 | The two defects below; three cases like the two above. A partition and a power loss of the site prevented any distant copy |
| radio, for 360 s | 4809 | 370125d3 | 52 | 13,033 | 10,822 | Exports on a publisher whose key had expired, and which was thus cut off, lacked newer versions; the two that were inspected exited with 3 and `is_list_complete` false |

The self-test planted 31 kinds of fault in the record of seed 4803, 14 of them for the new checks, and the checker found each.

The checker reports those cases of a cut-off node, with the label K14, and was left so. An upgrade from 1cce79a to db3282f8 passed.

Seed 4807 showed two defects, which stay open:

| defect | cause | why it is not fixed |
| --- | --- | --- |
| After the faults, 14 nodes listed a revoked camera's feed with 7 segments and 9 with 6, none as an estimate. Two had said 4 in the first 15 s | `revoke --keep-before` ran in a partition that did not know the feed, so it signed no limit for it. Each node then divides a difference of two calendar ages by 2 s, and ages agree only to 1 or 2 s | Nodes cannot agree on a function of inexact ages. Only a signed limit is exact, and `revoke` had asked to be repeated. An estimate would wait for an inventory, which finds the voided segments. No bytes were wrong or lost |
| Three live playlists went back, from segment 17 or 18 to 2 or 4, just after their poles restarted. One was current again after 2 s; another rose by two segments a second | With no route to the camera, a pole takes the edge from a holder that may have old segments alone. This is inferred from the record, not traced | The pole keeps no edge on disk. Each sequence number still named the same segment |

### After the last change

All of this ran on 0b553110, with link protocol 10, on six cores of a host whose load average reached 100.

| recorder | seed | faults | operations | segments compared | captured frames | slices | thinned | distant copies | reported by the checker |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| radio | 4851 | 90 | 16,141 | 14,063 | 6,574,166 | 836 | 652 | 545 | 2 incomplete exports |
| radio | 4852 | 80 | 18,106 | 15,105 | 7,803,095 | 1,236 | 499 | 681 | 5 omitted versions in 4 exports; 1 withdrawn segment; 2 refused pages |
| radio, for 420 s | 4855 | 70 | 12,084 | 10,485 | 4,368,124 | 666 | 368 | 611 | 1 cut that returned, 115 times; 1 playlist that went back |
| tunnels, 15 poles for 300 s | 4853 | 31 | 8,979 | 6,276 | 0 | 0 | 0 | 0 | 4 withdrawn segments |
| core, for 240 s | 4854 | 31 | 7,068 | 4,960 | 0 | 0 | 0 | 0 | 1 incomplete export |

The radio runs had `--fault-threads 3 --faults kill pause isolate one_way split wipe old_disk old_disk kill_all_poles`. No run had a wrong byte, a wrong order, lost acknowledged video, a missed deadline or a crash. But none exited with 0:

- Each incomplete export exited with 3 and `is_list_complete` false, on a node that need not have known the version.
- The withdrawn segments came from a publisher whose key had expired, and from a pole that a partition separated from the withdrawal.
- The two pages got `over_capacity` and started after 32 and 44 s, on a radio of 1.2 Mbit/s. For part of that time it had one viewer, whose 8 segments in 20 s are below the checker's 10.
- The cut was taken from a replay that a desk had withdrawn. Revoking that desk voided its withdrawals, as documented and as `revoke` reported, so the cut was active again on all nodes.
  The checker does not model that, and was left so. An operator who revokes a lost desk must withdraw such video again.
- The playlist went back after its pole's restart, like those of seed 4807. It was not traced.
- On seed 4851 the recorder also raised an exception, when it drew a power loss of the site while every node was in another fault. That fault was skipped, and the record is complete. The exception is fixed.

`fleet/upgrade_check.py` passed from 1cce79a and from db3282f8: all video was intact after the rolled-back trial, the switch, a restart and the downgrade.

`bench/fault_sweep.py --client mixed` ran seeds 1100001 to 1102300 in groups of 100, of which four had `--parts 4` and three `--parts 2`. Seven sites violated `base_priority`, and none any other promise:
1100154, 1100166, 1100656, 1101304 and 1101327; 1100203 with four parts; and 1101761 with two. Of the first four to fail, 1100154 and 1100166 also fail at db3282f8, and 1100203 and 1100656 do not.
The rate is above the 2 of 3,000 at d452abd. The same seeds were not all run on db3282f8, so whether the last changes raised it is unknown.
