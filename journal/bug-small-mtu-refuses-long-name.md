# A long name could not be published beside a small MTU

Found by a model that tested the core after the first fixes of this release.

**Symptom.** On a node with a tunnel of `mtu = 576`, a clip with a name of 233 bytes failed with "the layers exceed the limit of 200 blocks".

**Cause.** The publisher sizes packets for its smallest MTU. Every packet repeats the name, which left too little for payload and digests.

**Fix.** A segment that does not fit at that size is packaged at the default size, and links fragment its packets. The choice depends only on the segment, so a resent one is identical.

**Tests.** `SmallMtuTest`; `tests/cases/forwarding/long_name_fails_on_small_mtu.py`.
