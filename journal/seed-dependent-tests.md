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

## Tests that were changed

- **`test_a_lone_pole_serves_exactly_what_it_served`** expected status 0 from a lone pole with the store of fb38bde. That store has no roster, so the other two poles are unseen, and
  [either may have a later version](bug-new-disks-give-complete-archive.md). It now expects the same segments, status 3 and one open-ended gap. With all poles on, every fixture must give status 0.
- **`OverloadedChainFreezesViewersOnlyForItsDeficit`** fails on its own seed at bafb327, and passed at 4f23302. It fails on 9 of seeds 0 to 39, and on 8 at f03c3d0, so the bug is the same.
  Its seed and bound are unchanged, and it passes since its bug's fix. `OverloadedChainKeepsToItsDeficitOnMostSeeds` applies the bound to the median of nine seeds, so it bounds no single seed. A limit of 0.65 for the worst was a wrong guess: the sweep had printed only the first failing session of each seed, and the worst has 0.75.
  [The bug](bug-skipping-viewer-starves-on-overloaded-path.md) has its own file.
- **`AJamOnASideBranchSparesAFullMainField`** passed or failed by its one seed: an unrelated change of timing took it to 0.76, and 4 of seeds 501 to 510 are below its 0.9.
  It now applies that bound to its own seed and the next five, and is expected to fail. Two `AJamOnASideBranchStartsNoStorm` tests guard what is fixed: each group of three seeds needs a mean of over 0.6 good sessions and a stall ratio under 0.12. The collapse had 0.06 and 0.44.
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
- **Full poles.** On seeds 301 to 312, `AtLeast180PlayHoweverManyAsk` fails 4 times and `ALargeAccessPointRecoversFromAnArrivalStorm` twice, by at most 9 viewers. Both depend on the pings of
  refused pages: [a period of 3 s](bug-announcements-late-or-hidden.md) doubles the failures. A period of over 4 s would make announcements late after a roam, so it was not tried.

## The list at the release db3282f8

| test | failing seeds of 20 |
| --- | --- |
| `GetsHighQualityOnAnIdleSite`, for the `cdn` baseline | 6 |
| `AtLeast180PlayHoweverManyAsk` | 3 |
| `ALargeAccessPointRecoversFromAnArrivalStorm`, `HiddenPolesInPowerSaveServeOneCrowd` | 2 each |
| `OverloadedPoleRefusesTheExcessAndItsViewersKeepPlaying`, `AdmissionAndDampingPreventLayerHerding`, `TheMapAgreesWithTheSummary` | 1 each |
