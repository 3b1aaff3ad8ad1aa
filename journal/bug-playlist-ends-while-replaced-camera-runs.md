# Playlists were wrong after a replaced camera had been out of range

A model that tested the viewers at 3f5bf97 found it. Once the camera was back, the recording's playlist grew and lost its `EXT-X-ENDLIST`, and new players of `NAME/v=FIRST` got the timeline that had ended.

**Cause.** The [measured length of a replaced feed](bug-replaced-feed-never-ends.md) lets a version end and then run again. A request for a running feed ignored `end`, and `index.m3u8` named the same live URL as before.

**Fix.** A versioned playlist with `end` is always a recording. `index.m3u8` adds `generation=N` to the live URL, where N counts the version's timelines that have ended on this pole.
A pole stores no higher generation, so clients cannot fill its table.

**Limit.** At first [only that pole knew of the end](bug-ended-playlist-is-live-at-another-pole.md).

**Test.** `tests/cases/gateway/playlist_ends_while_replaced_camera_runs.py`.
