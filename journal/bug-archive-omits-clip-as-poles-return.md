# An archive that started as the poles returned omitted an active clip

A model that tested the operator's tools at 1cc9473 found it.

**Symptom.** All poles were off past a clip's retention period while the operator's node ran. In the first 3 s after their return, `export --all` on that node exited with 0 without the clip.

**Cause.** The check of the list compared only the sets of records. It passed before the publisher had lowered its ages to the poles'.

**Fix.** After a pole appears as its neighbour, a publisher counts all poles as unsynchronized until it has compared its ages with a ready pole's. An inventory waits for that.

**Limit.** Ages are compared only between equal sets of records. A publisher that holds a record which the poles refuse therefore stops waiting 8 s after it hears a ready pole.

**Cost.** No further comparison is made. On a publisher that has just met a pole, lists and `not_found` answers wait for the first one.

**Test.** `OutageExpiryTest`, which fails without the fix. The tester's script passes too; it starts 40 exports at once, so it is not in CI.
