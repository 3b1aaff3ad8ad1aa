# `media.m3u8` restarted its numbering with the camera

A model that tested the gateway at 82b5ee6 found it. ffmpeg read no frame in the 24 s after a restart.

**Cause.** Without `from`, the timeline was keyed by the current version.

**Fix.** It is keyed by the name, and begins with the first version since the name was last off the air.

**Test.** `tests/cases/gateway/media_playlist_restarts_numbering.py` and `tests/gateway/live_playlists_test.cpp`.
