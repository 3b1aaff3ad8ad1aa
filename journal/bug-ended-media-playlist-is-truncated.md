# `media.m3u8` truncated an ended feed and hid its replacement

A model that tested the fix of [the restarted numbering](bug-media-playlist-restarts-numbering.md) found it. For 30 s after another player had followed the URL
without `from`, it listed only the live window, even after a clip had taken the name.

**Cause.** The ended timeline stayed in use for its players, whatever the name resolved to, and kept its window.

**Fix.** Without `from`, an ended timeline lists every segment, under the same numbers. It serves only the record with which it ended, and a clip replaces any timeline at once.

**Limit.** For those 30 s the playlist also has the versions before a camera's restart, and lacks the start of a version that the players joined late.

**Test.** `tests/cases/gateway/media_playlist_of_ended_feed_is_truncated.py` and `tests/gateway/live_playlists_test.cpp`.
