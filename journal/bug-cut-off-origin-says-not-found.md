# A cut-off origin answered 404 for an acknowledged segment

Found by a model that checked recorded client histories at 82b5ee6.

**Symptom.** A publisher that had rejoined with an empty disk, and was then cut off, answered `not_found` for a segment that three poles stored.
Clients take that code as permanent.

**Cause.** After a failed search, `BackboneSelector` returned `not_found` if the target was the local node. A neighbour's sixth refusal could
reach a client with that code too.

**Fix.** Both give `no_route`. Only the stream's length shows that a segment does not exist.

**Tests.** `UnproductiveHolderTest.CutOffOriginReportsNoRouteForASegmentThatItLacks`; `tests/cases/history/acknowledged_segment_reported_not_found.py`.
