# A pole that was cut off ended a running camera's playlist at every pole

A model that tested [the sharing of playlist ends](bug-ended-playlist-is-live-at-another-pole.md) found this regression. One of three poles was cut off for 25 s, and ended the playlist of a replaced camera that was still running.
After it had rejoined, the other poles ended it too, and ffmpeg exited with 0 in mid-feed.

**Cause.** An inventory with up to two silent poles gives a length, since it covers every acknowledged segment. It does not show that the camera has stopped.

**Fix.** A pole shares an end only if no pole was silent in the inventory that gave it.

**Cost.** While a pole is silent, only the poles that have ended such a playlist keep it ended if the camera returns. `PlaylistAgreementTest.AnEndHoldsOnOtherPolesWhileOneIsOff` shows it, and is expected to fail.

**Tests.** `PlaylistAgreementTest.AnIsolatedPolesEndIsNotShared` failed without the fix. So did the tester's script with real nodes, which is too slow for CI.
