# A full tunnel admitted new viewers, and all froze

Found by a model that tested forwarding at 82b5ee6.

**Symptom.** Three phones played three streams over a tunnel of 1.15 Mbit/s. Three more were admitted, and the first three stalled for 8 to 21 s.

**Cause.** A face admitted while any rate was spare, whatever the stream needed. It also judged only urgent requests that claimed no layer, so a newcomer's later requests passed.
And a phone that had had its pole's status took no refusal as final.

**Fix.** A tunnel's rate is known. It refuses every playback request for a stream that it does not carry, if that stream's base layer does not fit beside the others'.
This rests on the sender's own flows, and not on what the request claims. A phone that has nothing of a stream takes `congestion` as final.

The measured spare rate was rejected for this: it counts the first segments of the previous viewer, and custody, for 4 s.

**Tests.** `TunnelTest`; `tests/cases/forwarding/full_link_admits_new_viewers.py`.

**Limits.** A clip counts once, even if its viewers are at different positions. A backbone radio, and a tunnel that is slower than its `mbps`, still refuse only once base layers are late.
