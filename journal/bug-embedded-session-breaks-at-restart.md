# libridgecast wrote a broken timeline after a camera restart

A model that tested forwarding at 82b5ee6 found it. Decode times jumped 272 years forward, and then back.

**Cause.** They came from the segment number minus that of the first version's first segment, in 32 bits.

**Fix.** The reader keeps a running index, and queues each segment with its stream.

**Test.** `tests/cases/forwarding/embedded_session_breaks_at_camera_restart.py`.
