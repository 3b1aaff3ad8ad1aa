# `media.m3u8` of an ended feed with a retention period changes after `EXT-X-ENDLIST`

A model that listed the open bugs wrote the script. It concerns only a URL with no `start`, which `index.m3u8` never names.

**Cause.** The playlist begins at the oldest segment that has not expired.

**Fixed part.** It declared `EXT-X-PLAYLIST-TYPE:VOD`, which forbids any change. It now has no type, and section 6.2.1 of RFC 8216 lets such a playlist lose its first segments.

**Not fixable.** A request does not say whether its player is new. With constant bytes, every new player would start at a segment that gives 410.
We tried that with a generated playlist: with its first ten segments gone, hls.js had not started after 15 s, and with none gone it started at once. A redirect to a URL with `start`
shows a client that follows it the same change, and breaks those that do not.

**Tests.** `LivePlaylistsTest.OnlyAPlaylistThatCannotLoseSegmentsIsVod`. `tests/cases/history/media_playlist_changes_after_endlist.py` requires constant bytes, and still fails.
