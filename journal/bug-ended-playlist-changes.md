# A VOD playlist changed after `EXT-X-ENDLIST`

A model that checked recorded histories at 82b5ee6 found it. With `--retention`, it had 10 segments and then 4.

**Cause.** Each request began the list at the oldest unexpired segment.

**Fix.** `index.m3u8` puts a feed's `start` and `end` into the media URL, so that URL never changes, and a new player still starts at a playable
segment.

**Test.** `tests/cases/history/ended_playlist_changes_with_retention.py`.
