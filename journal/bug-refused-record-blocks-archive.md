# One record that the poles refused blocked `--erase` and complete archives on its publisher

A model that tested the check in `list-completeness.md` found it. A laptop had published out of range with a key that expired meanwhile. From then on,
`export` exited with 3 and `--erase` with 1 there, with all poles connected.

**Cause.** The check asked whether the node's set of records had ever equalled a pole's. With one more record it never did again.

**Fix.** A reconciliation already lists the neighbour's fingerprints where they differ, so it also adds up those that only this node has. A pole's sum
may match with or without one of the last eight such surpluses. A match still shows that the pole's set is a subset, and no message changes. Dropping
the refused record was rejected, because an earlier site time makes it valid again.

Poles that lack a record which this node's neighbours all have still count as silent. That happens if they refuse a site time, until it is corrected.

**Test.** `RefusedRecordTest.APublisherStillKnowsThatItHasThePolesRecords`, `tests/cases/directory/refused_record_blocks_archive_and_erasure.py`.
