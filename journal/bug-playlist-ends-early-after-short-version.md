# `EXT-X-ENDLIST` came early after a short version

A model that tested the clients at 1cc9473 saw it once, 2 s after a version of 2 s had ended. A camera that restarted within the promised 6 s then lost its players.

**Cause.** Only a request that saw a running feed reset the time off the air, and none had seen that version running.

**Fix.** A higher version of a feed resets it too.

**Cost.** None.

**Test.** `LivePlaylistsTest.AVersionThatNoRequestSawRunningRestartsTheTimeOffTheAir`, which failed before the fix.
