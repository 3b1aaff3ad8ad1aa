# Erasing a source destroyed a cut that the command had not listed

**Found by** a model that fixed the erasure of cuts after 1cce79a.

**Symptom.** A node with no pole in range cut a clip whose segments it did not store. The operator erased the clip. After `restore`, the cut was `active` and could not be fetched.

**Cause.** No holder of the segments knew of the cut. A holder that had its record, but no obligation for it yet, destroyed them too.

**Fix.** `cut` waits until some reachable node stores every segment before it signs anything, and a daemon with no pole refuses a cut of segments that it cannot reach. A holder keeps every
segment that a known, unlisted cut refers to.

**Rejected.** Delaying the erasure while any publisher is absent. Poles cannot tell a laptop that has left from one that holds a cut, so on a real site nearly every erasure would keep its bytes, and
any time limit would bring the loss back.

**Cost.** Out of range of the segments, `cut` must keep running until a holder is back; before, the daemon could hand the cut over later. If the link fails in the instant between the command's inventory and its
record, the cut can still be lost, but the command has not exited with 0.

**Tests.** `CutErasureTest.NodeWithNoPoleCutsOnlyWhatItStores`, `CutErasureTest.ErasingASourceSparesACutOfWhichPolesHaveOnlyTheRecord`, `tests/cases/directory/erasing_source_destroys_unlisted_cut.py`.
The script used to require that the offline cut was accepted. It now also accepts a refusal that leaves no record, and its control requires that a waiting `cut` succeeds.

With the fix disabled, `CutErasureTest` failed.
