# A replaced version whose camera lost power played as a live feed for ever

A model that tested the clients at 1cce79a found it. The playlist of `NAME/v=OLD` got no `EXT-X-ENDLIST`, a pinned session never ended, and a page got only the last segment.

**Cause.** Such a version has no record with a length. Only a stalled page measured its end.

**Fix.** `Consumer::measure_replaced_feed` gives the record with the length that a complete inventory finds, if the name has a higher version and the camera does not answer as its writer.
Sessions, pages and HLS then treat it as any recording. A node takes one inventory of the feed in 15 s, and only while a viewer opens it, stalls on it or plays it.

**Rejected.** A signed end would bind a camera that is only out of range. Measuring in `resolve_name` would give `export` and `cut` a length that they must treat as uncertain.

**Cost.** Opening a running feed by its versioned name costs a lookup of the name and, if it is replaced, an inventory, which waits up to 3 s for a camera that has just died.
A replaced camera that is out of range counts as stopped, as it already did for pages.

**Tests.** `ViewerEventsTest.AReplacedVersion*` and `.APinnedViewerGetsTheEndWhenItsDeadCameraIsReplaced`; `tests/cases/gateway/replaced_version_never_ends_for_players.py`.
