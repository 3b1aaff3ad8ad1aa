# The result against the reference

## The reference for browsers: 91a0309

91a0309 has the corrected instrument ([honest-browsers.md](honest-browsers.md)) and the gateway and page policy of c3ac295. Browsers, the `field` profile,
seed 301, `--skip-audit`, one run each. No run had a violation. The binary was built before the commit's last rebase, which brought five
commits outside the last hop and the testbed.

| scenario | `good_session_ratio` | `admitted_good_ratio` | `played_kbps.mean` | c3ac295's README, old model |
| --- | --- | --- | --- | --- |
| festival-1000 | 0.9864 | 0.9864 | 1,767 | 0.999, 1,843 |
| festival-full | 0.6789 | 0.7585 | 489 | 0.972, 603 |
| replay-storm | 0.5634 | 0.6536 | 774 | 0.997, 816 |
| main-stage | 0.1318 | 0.2029 | 288 | |
| jammed-bridge | 0.4355 | 0.4463 | 464 | 1.000, 568 |
| front-row | 0.0334 | 0.0348 | 145 | 0.622, 333 |
| basic-drivers | 0.9865 | 0.9865 | 607 | 1.000, 714 |

91a0309 and 9d1b569 then ran alternately on an otherwise idle 32-core AMD EPYC machine, on seeds 721, 722 and 723, with the four scenarios at once. No run had a violation.

| scenario | good: 91a0309 | 9d1b569 | kbps: 91a0309 | 9d1b569 |
| --- | --- | --- | --- | --- |
| festival-full | 0.681, 0.684, 0.662 | 0.9996, 0.9991, 0.9993 | 491, 484, 502 | 557, 553, 546 |
| main-stage | 0.121, 0.139, 0.123 | 0.9986, 0.9994, 0.9986 | 257, 280, 245 | 432, 437, 421 |
| replay-storm | 0.621, 0.557, 0.593 | 0.9968, 0.9951, 0.9944 | 753, 760, 731 | 879, 929, 878 |
| festival-1000 | 0.987, 0.994, 0.990 | 0.9993, 0.9993, 1 | 1,812, 1,786, 1,782 | 1,792, 1,747, 1,745 |

festival-1000 has lost 2% of its picture. `custody_ack_ratio.all` on festival-full rose from 0.970, 1 and 0.916 to 0.998, 1 and 1; on main-stage it fell from 0.997 to 0.987 on one seed,
and all others had 1. The simulator's speed is unchanged: the four took 89 to 101 s before and 84 to 95 s after.

## The reference for the forwarder: 95a59ad

95a59ad is the reference: the `field` profile, the real device path and the new `cdn`, with the old forwarder. It and 17ec93c ran alternately on
an otherwise idle 32-core machine, on seeds 201, 202 and 203. Each commit ran its own testbed. No run had a violation.
[airtime-controller.md](airtime-controller.md), [stream-trees.md](stream-trees.md) and [browser-admission.md](browser-admission.md) say what each change gains.

| scenario | good: 95a59ad | 17ec93c | kbps: 95a59ad | 17ec93c |
| --- | --- | --- | --- | --- |
| festival-1000, 1,000 processes | 1, 1*, 1 | 1, 0.999, 1* | 1,450, 1,476*, 1,460 | 2,193, 2,216, 1,972* |
| festival-1000, browsers | 0.999, 0.997, 0.995 | 1, 0.999, 1 | 1,395, 1,416, 1,387 | 1,859, 1,945, 1,891 |
| festival-full | 1, 1, 1 | 0.999, 1, 1 | 594, 602, 600 | 1,033, 1,006, 1,075 |
| replay-storm | 1, 1, 1 | 1, 1, 1 | 938, 952, 855 | 1,860, 1,883, 1,930 |
| front-row | 0.943, 0.965, 0.883 | 1, 1, 0.999 | 541, 553, 530 | 1,856, 1,775, 1,802 |
| harsh-radio | 1, 1, 1 | 0.998, 1, 1 | 678, 779, 666 | 953, 1,294, 1,016 |
| jammed-bridge | 0.586, 0.194, 0.368 | 1, 0.998, 1 | 474, 435, 514 | 1,058, 845, 914 |
| jammed-bridge, browsers | 0.198, 0.194, 0.194 | 1, 0.998, 1 | 272, 239, 263 | 602, 584, 594 |
| grandstand | 0.984, 0.958, 0.993 | 1, 1, 1 | 487, 460, 463 | 896, 902, 755 |
| layer-herding | 0.985, 0.975, 0.970 | 1, 0.998, 1 | 1,078, 1,148, 1,103 | 1,297, 1,220, 1,750 |

The two runs marked * are not valid: the emulator lagged by 22 and 58 ms while the host was contended.

Some things got worse. On festival-1000, the median live delay rose from 5.98 to 6.07 s, and the busiest relay's CPU time did not fall
(0.055 to 0.065 cores before, 0.060 to 0.071 after). jammed-bridge and replay-storm switch layers slightly more often.

## Two samples

The report of 17ec93c led to two more fixes, so the benchmarks use f25a21d with other seeds and sites. We did not run both commits on the same sample, so the
differences below mix those fixes with the choice of sites. The first sample was the kinder one on most rows, and the docs report the second.

| | 17ec93c | f25a21d |
| --- | --- | --- |
| of 100 generated sites: reach 0.99, below 0.95, pass the control run | 95, 1, 94 | 92, 2, 92 |
| of 3,000 random sites with faults: violate `base_priority` | 4 | 9 |
| of 120 slow sites at a 10% margin: no stall, collapsed | 83, 4 | 90, 1 |
| festival-full with nodes, worst kbps | 1,006 | 974 |
| `cdn`'s highest kbps on festival-full | 512 | 499 |

`cdn` with three renditions gives the same 0.669 and 512 kbps on seed 201 at both commits. On seed 211 it collapses to 0.126.

## Size

| `src/forwarder` | fb38bde | f25a21d |
| --- | --- | --- |
| lines | 5,866 | 5,355 |
| named constants, with the fields of `Tuning` | 211 | 122 |

The target was a third fewer of both. The rebuilt forwarder had about 5,000 lines; nearby copies, admission and fixes for slow paths added the rest.

## Tests on other seeds

With `RIDGECAST_TEST_SEED` from 1 to 20 at d4508dc, the routing, tree, directory and durability tests all hold. These do not:

| test | failing seeds |
| --- | --- |
| `ACrowdOutbidsALoneViewerOfAnotherFeed` | 5 |
| `SpareCapacityTest`, beside a hidden flow and on the longer path | 4 and 1 |
| `AdmissionAndDampingPreventLayerHerding` | 3 |
| `DeliversEveryLayerOverFiveHopsAtFortyPercentLoss` | 3 |
| `HiddenPolesInPowerSaveServeOneCrowd` | 2 |
| `GetsHighQualityOnAnIdleSite`, of `cdn` | 2 |
| `AtLeast180PlayHoweverManyAsk` | 1; none at 9a76136 |

The same seeds after the repairs of [margin-collapse.md](margin-collapse.md#traces-of-single-stalls). Three of the seven hold. A dash is a test that was not run on that commit.

| test | failing seeds at 0216943 | at d452abd |
| --- | --- | --- |
| `SpareCapacityTest`, both sites | - | 0 |
| `DeliversEveryLayerOverFiveHopsAtFortyPercentLoss` | 0 | - |
| `HiddenPolesInPowerSaveServeOneCrowd` | 0 | - |
| `AdmissionAndDampingPreventLayerHerding` | 0 | 2: the run without the mechanisms is not twice as bad |
| `ACrowdOutbidsALoneViewerOfAnotherFeed` | 3 | 6, mostly because the lone viewer keeps three layers |
| `GetsHighQualityOnAnIdleSite`, of `cdn` | 4 | - |
| `AtLeast180PlayHoweverManyAsk` | 11: 166 to 178 play at the instant when the arrivals end | - |
