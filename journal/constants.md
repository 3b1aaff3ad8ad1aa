# The number of constants

The goal was a quarter fewer constants in the forwarder, gateway, consumer, link, routing and page than at c3ac295. It was missed.

    bench/count_constants.py c3ac295 2b4ba94 7858a18

| commit | tunables | identifiers and text | unnamed literals |
| --- | --- | --- | --- |
| c3ac295, before the last hop was rebuilt | 448 | 51 | 267 |
| 2b4ba94, after it | 485 | 62 | 287 |
| 7858a18 | 462 | 63 | 292 |
| the goal | 336 | | |

An earlier count of c3ac295, by another method, gave 446. The rebuild added the page's channel, steering and session reports. Merging
removed 30 tunables since, and other work added 7. The rest is now in each module's `Tuning` struct with its reasons, apart from the
caps of tables, the HTTP server's and the page's constants, and a few that headers share.

The trials below overrode values from the environment at 5a57c7e, with `--threads 1 --skip-audit`. Cells are good sessions and kbps for
seed 11. Seeds differ in bitrate by about 10%, and by 30% on front-row. Sites 2101, 2102 and 2104 are from `bench/site_sweep.py`.

| site, client | unchanged | 1: delete 44 | 2: round 125 times | 2, except live delays | 3: merge 10 |
| --- | --- | --- | --- | --- | --- |
| harsh-radio, browser | 0.994, 541 | 0.943, 762 | 0.260, 564 | 0.992, 552 | 0.998, 536 |
| slow-backbone, browser | 1.000, 570 | 0.997, 688 | 0.348, 564 | 1.000, 545 | 1.000, 572 |
| jammed-bridge, browser | 1.000, 547 | 0.994, 582 | 0.192, 541 | 1.000, 554 | 0.998, 574 |
| jammed-shortcut, browser | 0.800, 598 | 0.000, 1,085 | 0.000, 589 | 0.850, 600 | 1.000, 567 |
| site 2101, browser | 0.992, 687 | 0.983, 783 | 0.330, 693 | not run | 0.993, 661 |
| basic-drivers, node | 1.000, 1,100 | 1.000, 735 | 0.998, 1,095 | 1.000, 1,008 | 1.000, 1,045 |
| site 2104, node | 0.986, 685 | 0.998, 735 | 0.622, 789 | 0.991, 695 | 0.995, 690 |

## 1. Delete mechanisms

Each mechanism that looked optional got its neutral value. All of them together are only 44 constants, a third of the gap.

| group | constants | without it |
| --- | --- | --- |
| routing's load terms, loss exponent and penalties | 11 | jammed-shortcut, seeds 11-14: 0, 0.35, 0, 0 good against 0.8, 1, 1, 1 |
| the price barrier, catch-up, contenders, heavy base layers, audience weights | 10 | jammed-shortcut 1,095 against 674 kbps and slow-backbone 674 against 570, with no loss of sessions. front-row 874 against 1,058 without the first two |
| contention timeouts, burst spacing, final repair, report spacing | 9 | no change on five sites. long-range 0.988 against 0.998 without the first |
| room for hidden poles, the phone's own link rate, the wait at startup | 7 | harsh-radio 0.935 good, at 715 kbps |
| the beacon capacity estimate, adaptive redundancy, the charge for a unicast burst | 7 | basic-drivers 648 kbps; 1,055 with only the redundancy fixed |

The second group deserves another look. It was kept because these sites do not include the margin sites or a cold start on a slow backbone,
for which it was built. The same holds for burst spacing.

**Adaptive redundancy and the burst charge (5 constants) were nearly deleted.** With nodes on six sites and three seeds each, the mean bitrate
changed by -4% to +7% and good sessions by at most 0.002. front-row with 35-40% loss had 0.991 against 0.994 over six seeds with fixed redundancy.
But with them deleted and the first five merges of section 3, `AdmissionAndDampingPreventLayerHerding` had two herd swings on 2 of 6 test seeds,
against 0 of 6. The tables above do not show swings.

## 2. One scale for all times

Rounding the 125 plain durations of six `Tuning` structs to powers of two leaves 16 values, so 109 fewer: nearly the goal. Browsers fail;
among other things a page's starting delay of 7 s and its limit of 8 s become equal. With the ten live delays left alone, most sites are unchanged, but jammed-shortcut
has 0.85, 1, 0 and 0 good on seeds 11-14. Nor would a reader gain, since each use would still choose a step of the scale, and no longer say why.

## 3. Merge and derive

Thirteen pairs state one quantity twice. The six with equal values were merged in 7858a18. The other seven move a value:

| constant | would become |
| --- | --- |
| `repair_allowance`, 800 ms | `broadcast_quiet_time` + `final_repair_time`, 730 ms |
| `request_count_window`, 500 ms | half of `layer_span`, 600 ms |
| `peer_query_interval`, 120 ms | `forwarder_offer_delay`, 100 ms |
| `stream_idle_time`, 2.5 s | `max_edge_age`, 3 s |
| `idle_feed_timeout`, 30 s | `retention_period`, 10 s |
| `deferred_frame_lifetime`, 300 ms | `control_frame_lifetime`, 200 ms |
| `failure_time_constant`, 8 s | the estimator's `window_time`, 4 s |

The first table's last column has these and three looser pairs, and shows no loss. They were dropped with the deletion above, because three
promise tests that are close to their bounds then failed on the default seed. The unchanged code fails those on other seeds:
`AtLeast180PlayHoweverManyAsk` on 4 of 9, `PageOutageTest` on 3 of 9 and `OverloadedChainFreezesViewersOnlyForItsDeficit` on 2 of 6.

## What remains of the target structure

- `Cell` is the one admission path, and `ChannelEstimator` the one capacity estimate. `ViewerTable` holds only browsers; nodes enter the
  load as one sum of airtime, because a broadcast's cost belongs to no single viewer.
- `FlowTable` reads the channel through a getter, and routing's two tables notify listeners. The other tables call nothing.
- `SegmentPusher` and the consumer's `Session` still take their collaborators as one struct. Each uses all of its members.
- The forwarder has two structs: `Tuning` is an argument of the airtime controller, and `TransportTuning` has the rest.
