# Simulator tests that depend on their seed

Several tests in `tests/promises` check a limit on one run of a site that is near its capacity. Any change to the timing of packets gives them another run.
These are the failures with `RIDGECAST_TEST_SEED` 1 to 20.

| test | at 82b5ee6 | at 5c5cfd6 |
| --- | --- | --- |
| `ACrowdOutbidsALoneViewerOfAnotherFeed` | 9 | 1, on its new site |
| `ALargeAccessPointRecoversFromAnArrivalStorm` | 8 | 5 |
| `OverloadedChainFreezesViewersOnlyForItsDeficit` | 5 | 2 |
| `AtLeast180PlayHoweverManyAsk` | 2 | 1 |
| `OverloadedPoleRefusesTheExcessAndItsViewersKeepPlaying` | 2 | 2 |
| `TheMapAgreesWithTheSummary` | 2 | 1, at 31e3c77 |
| `GetsHighQualityOnAnIdleSite` | 1 | 2 |
| `AFullPoleKeepsThePhonesThatHaveNoOtherPole` | 1 | 1 |
| `AdmissionAndDampingPreventLayerHerding` | 1 | 1 |
| `HiddenPolesInPowerSaveServeOneCrowd` | 1 | 0 |
| `RequestsThatResembleACrowdStallNoViewer` | 0 | 0 |

Only the first row's change has a known cause. Between builds in which nothing related had changed, `GetsHighQualityOnAnIdleSite` had 2 to 5 failures and
`RequestsThatResembleACrowdStallNoViewer` 0 to 2. `AFullPoleKeepsThePhonesThatHaveNoOtherPole` had 5 while
[delayed searches ignored a returning route](bug-missing-segments-starve-searches.md).

On seeds 1 to 80, the overloaded chain failed 19 times at 82b5ee6, 17 at 5c5cfd6, 24 at 632099d, where sessions had a regression, and 12 at 11fb40a.

`tests/open_bugs.cmake` lists those that fail on their own seed. A listed test must fail by an assertion.

## Two tests that were changed

- **`ACrowdOutbidsALoneViewerOfAnotherFeed`** expected the lone viewer to lose a layer on an 18 Mbit/s backbone. Both feeds fit there with three layers, and
  in the failing runs the crowd had them too, or the lone viewer had never had three. The backbone is now 13 Mbit/s, and the expectations are unchanged.
  The failures that remain are real: the lone viewer keeps three layers and the crowd gets two, in 1 of 41 seeds at 13 Mbit/s and 2 of 12 at 12 Mbit/s.
  By reading, the crowd's camera counts the other feed as load that it cannot displace, and layers in use are free below a load of 0.65.
- **`DeliversEveryLayerOverFiveHopsAtFortyPercentLoss`** assumed that a record crosses five lossy hops in 6 s, which it missed on 3 of 100 seeds at 82b5ee6.
  Waiting up to 30 s for the record made it weaker and hid [a slow handshake](bug-lossy-link-delays-handshake.md), so it has its original form again.

## What failed

- **Layer herding.** The swings of `AdmissionAndDampingPreventLayerHerding` (2 of 42 seeds) are late top layers under an unchanged ceiling. We made a flow's
  top layer qualify as a new one after a missed deadline. All 42 runs gave the same figures as before, so it was not kept.
- **The `cdn` player** takes the lowest of its last eight throughputs. We blamed the waits behind nine other viewers, but with one viewer it still stayed at two
  renditions on 3 of 41 seeds. The test is unchanged.
