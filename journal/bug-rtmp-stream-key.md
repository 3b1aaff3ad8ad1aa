# An RTMP listener ignored its stream key

It was a documented limit of 82b5ee6: any sender was signed as the camera.

**Cause.** libavformat only logs a warning for another key.

**Fix.** The listener uses a URL with a key that no sender has, so that the warning always reveals the sender's key to a log callback. A sender is
accepted only if that is the right one. Refusing on the warning alone would accept a peer that skips the `publish` command, and everyone if the text
changed. An RTMP server of our own would have been a second parser of untrusted input.

**Cost.** A sender whose key differs from the URL, which used to work, is refused.

**Tests.** `test_an_rtmp_listener_admits_only_its_stream_key`.
