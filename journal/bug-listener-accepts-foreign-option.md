# A listener with another protocol's option refused every sender

A model that tested the clients at f03c3d0 found it, with `rtsp_transport=tcp` on SRT and `rtmp_buffer=abc` on RTMP. The manual promises status 2.

**Cause.** The check at the start searched all of libavformat's protocols and demuxers, and ignored the value.

**Fix.** It searches only the classes that a listener uses, and sets the value on a scratch object of the owner's class.

**Cost.** An SRT listener no longer takes the options of demuxers other than MPEG-TS.

**Tests.** `tests/cases/publishing/listener_with_foreign_option_refuses_every_sender.py`, which fails at f03c3d0; `InputTest.AListenerAcceptsOnlyValidOptionsOfItsProtocol`.
