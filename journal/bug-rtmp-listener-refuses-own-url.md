# An RTMP listener refused a sender that used the listener's own URL

A model that tested the new stream key check found it, with the paths `live/ab+c/d/e==`, `live/cam.flv` and `live/cam.mp4`. Release 82b5ee6 checked no key.

**Cause.** The check expected the last path component verbatim. ffmpeg sends all that follows the second component, removes `.flv`, and puts `mp4:`
before a name that ends in `.mp4`.

**Fix.** The key is all that follows the application name. It is compared without those affixes, whole and from its first slash on. Accepting any
trailing components was rejected: the last one of a base64 key can be three characters long. ffmpeg still sends only that if the key has one slash.

**Test.** `test_an_rtmp_listener_admits_its_own_url`, `tests/cases/publishing/rtmp_listener_refuses_its_own_url.py`.
