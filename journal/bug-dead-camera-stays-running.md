# A dead camera's feed is listed as running

**Found by** the models that designed feeds, as a limit.

**Why it gets no end.** Take a camera that loses power, and one that leaves the poles' range at the same moment and goes on recording. Poles receive the same packets in both runs for as long as the second
stays away. An end that they list in the first run is therefore a false end in the second, where the same version later gains segments; viewers and HLS players that were told of it never get those. A timeout
only chooses how long an outage must be to cause that, and any cut-off pole would sign such an end for a feed that the rest of the site is watching.

**Fix.** What a pole can know is that it has no route to the camera. `ls` then says `offline`, which is true in both runs and ends when the camera returns.
An estimated length in the list was rejected: clients take any length for the end. Revoking the node that published a feed ends it (`bug-revoked-origin-reopens-feed.md`).

Phones have no routes, so a pole's page of the catalogue lists its offline feeds.

**Cost.** 8 bytes for each offline feed in such a page; none was measured.

The player's catalogue was listed as open too, but already said "No signal from the camera".

**Tests.** `tests/cases/history/dead_cameras_feed_stays_running.py`, which used to demand a length, now requires `running`, then `offline` with no length.
`tests/cases/directory/phone_lists_dead_camera_as_running.py`, `LateRecordTest.PhoneLearnsFromItsPoleThatACameraIsOffline`.

With the fix disabled, its part of `LateRecordTest` failed.
