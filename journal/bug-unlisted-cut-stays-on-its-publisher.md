# After `withdraw --erase`, poles take no copy of an unlisted cut

**Found by** a model that reviewed the erasure of cuts after 1cce79a. It is open.

**Symptom.** A camera cut its own clip out of range, and the operator erased the clip. The camera returned and left. After `restore`, the cut could not be fetched until the camera was back.

**Cause.** The cut is `withdrawn` with its source, so it is out of custody: the publisher offers nothing, and poles fetch nothing. After a plain withdrawal they still have the source's bytes; after an erasure they have none.
Nothing is lost that was confirmed, since `cut` has not exited with 0 and the camera keeps the segments.

**Why it is open.** A fix must copy to three poles the very segments that the operator has just ordered destroyed there, for a cut that nobody has asked to restore. It also needs a transfer of withdrawn video, which every node now refuses to serve.
No code was tried.

**Cost.** None, since nothing changed.

**Test.** `tests/cases/directory/unlisted_cut_stays_on_its_publisher.py` is expected to fail.
