# HLS players ended when a second camera stopped

Three models found it at 82b5ee6, testing the gateway, the directory and recorded histories. The playlist got `EXT-X-ENDLIST` while the first camera
ran.

**Cause.** For up to 2 s the name resolves to the ended version, and one reload in that time ended the shared timeline.

**Fix.** A timeline ends only when its name has been off the air for 6 s. Until then it also does not move to a version that has already ended.

**Cost.** `EXT-X-ENDLIST` comes 6 s later.

**Test.** `hls_ends_when_second_camera_stops.py` in `tests/cases/gateway` and `tests/cases/directory`, and `tests/gateway/live_playlists_test.cpp`.
