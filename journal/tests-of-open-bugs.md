# Tests for the open bugs that had none

## Problem

About 25 rows of `docs/known-bugs.md` had no test, and some had only been inferred from the code. A model tried to reproduce them at 1cc9473.

## Reproduced

Each C++ test failed on test seeds 1 to 5, and passed on the same seeds with the control, which was a temporary edit. The tests of the replayed beacons and the default radios use no test seed.

| test | result | control |
| --- | --- | --- |
| `BacklogOfACameraThatWasOutOfRangeKeepsItsRetention` | the version has expired 40 s after its last segment, of 60 | no forged revision |
| `CutoffInAnUnreportedStallKeepsOnlyThePublishedSegments` | 26 segments kept, of 2 | the camera resumes and reports the stall |
| `RestartedPoleThatHearsNoNeighborYetServesNoWithdrawnVideo` | the name resolves | its links work |
| `RevocationStopsAClipThatArrivedJustAfterItsCutoff` | `active` 10 s later | no list is missing |
| `RefusesAViewerOfACarriedClipAtAPositionThatDoesNotFit` | 1.2 Mbit/s admitted on 1.15 | four clips in place of four positions |
| `ManyDeadNeighborsAreDownAfterTheNeighborTimeout` | 39 to 65 dead neighbours listed after 22 s | an idle channel |
| `AnArrivingPhoneSendsNoRequestToARecording` | 5 requests | no recordings |
| `SharpFallOfTheRateFreezesNoPage` | 16 pages frozen for 99 to 154 s in all, and 191 s on its own seed | one layer: at most 0.2 s |
| `MapNamesAJamBesideABusyPoleOnTheSameChannel` | no alert | two access channels: an alert for 19 or 20 s |
| `FieldProfileBroadcastsAtTheAccessRateThatProvisionSets` | 54 Mbit/s | the scenario states 6 |
| `directory/expired_feed_is_listed_too_long`, with real daemons | 11 segments listed, and the last does not exist | the custodians stay on |

The list called the freeze after a sharp fall of a cell's rate brief, from [runs with `tc tbf`](access-airtime.md). In the simulator a jam of 85% freezes single pages for over 20 s.

## Not reproduced

A record's delay of 7 to 18 s on a dense backbone. On three poles whose pushes and summaries were dropped for 1 s, as an empty control budget would do, 30 records all arrived within 2.1 s. The row stays, since `long-range.toml` has shown it.
