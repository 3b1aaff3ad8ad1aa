# `media.m3u8` went back when a clip replaced a running feed

A model that tested the clients at 1cce79a saw its last sequence number fall from 8 to 2.

**Cause.** Without `from`, one URL serves old and new players. New ones must get the clip at once, so the gateway dropped the feed's timeline and numbered the clip from 0.

**Fix.** While the feed's playlist is open and has players, the clip replaces its segments under the following numbers, and ends it.

**Test.** `LivePlaylistsTest.AClipReplacesAPlaylistWithoutAFirstVersionAtOnce`.
