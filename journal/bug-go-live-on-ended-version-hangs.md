# Opening a version at its last frames hung the decoder

A model that tested the clients at 1cce79a found it. "Go live" on a version that had ended showed a spinner for 16 s, through two decoder replacements.

**Cause.** `MseSink` delayed the end of the stream until the first frame was decoded, to avoid a crash in WebKitGTK. With only a few frames,
Chromium decodes none until the stream has ended.

**Fix.** Only WebKit waits.

**Test.** `tests/cases/gateway/go_live_on_ended_version_hangs.py`, and a clip of three frames in `tests/e2e/test_player_versions.py`.
