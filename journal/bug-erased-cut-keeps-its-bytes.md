# `withdraw CUT --erase` erases no byte of a cut whose source has expired

**Found by** a model that tested the operator's tools at 1cce79a.

**Cause.** A cut's segments are stored under its source, whose expired segments wait for eviction.

**A failed fix.** In cc6dbaf a node also erased the expired source segments in the cut's range that no other known cut referred to. A model that tested it found two faults:

- It destroyed an overlapping cut that a node had made out of range, which the command had not listed (`bug-erasing-cut-destroys-unlisted-cut.md`).
- The camera kept its copy, because it has no obligation for segments that it has handed over.

That fix was undone.

**Fix.** The first fault needed a cut of which no holder knew, and `cut` no longer makes one (`bug-erasing-source-destroys-unlisted-cut.md`). The directory now lists the ranges to destroy for each source:
the ordered ones and the expired parts of erased cuts, less what any cut can still serve. A node discards those ranges whether or not it has obligations for them, which covers the camera. An expired cut
of the same segments gives them up too.

**Cost.** One pass over a source's cuts for each change of its state or batch of theirs. Not measured.

**Tests.** `CutErasureTest`; `erased_cut_keeps_its_bytes.py` and `erased_cut_stays_on_camera_disk.py` in `tests/cases/directory`, which failed before.

With the fix disabled, `CutErasureTest` failed.
