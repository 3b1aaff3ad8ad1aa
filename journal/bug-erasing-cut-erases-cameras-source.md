# Erasing a cut erased the camera's copy of its whole source

**Found by** a model that tested the core at f03c3d0.

**Symptom.** After the custodians lost their disks, the camera could not hand over an `active` clip again.

**Cause.** Releasing a cut's obligations discarded every unpinned segment of the stream that stored them. Erasing a feed's tail did the same to its kept part.

**Fix.** The store discards ranges, and only the source's own state selects them.

**Cost.** A pole that held segments of a live source only for an erased cut keeps them as a cache until they are evicted, expire or are erased.

**Test.** `erasing_cut_erases_cameras_source.py` in `tests/cases/directory`.
