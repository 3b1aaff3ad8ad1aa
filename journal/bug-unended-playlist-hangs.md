# `publish` hung on an HLS recording with no `EXT-X-ENDLIST`

A model that tested the clients at 82b5ee6 found it. It still ran after 90 s.

**Cause.** libavformat takes the playlist for a live one, skips to its end and reloads it.

**Fix.** It is refused, with the name of the tag to add.

**Tests.** `tests/cases/publishing/unended_playlist_hangs_publish.py`.
