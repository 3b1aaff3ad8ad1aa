# A second repair of the index took the rows of the first index

A model that tested the core at 1cce79a found it. After two faults, days apart, a pole lost all 15 segments of a clip whose pages were intact.

**Cause.** A rebuild abandoned the old b-tree's pages. A later search for the children of a damaged interior page took their obsolete rows first.

**Fix.** The rebuild records the old root page in the same transaction. The old pages are then overwritten, at the next start if the power fails first.
A page that the current index or the free list has is never overwritten.

A tester of this fix found that a flipped child pointer hid an intact leaf from both steps. A child that is not an index page now starts the search of the file too, unless it is zeros.

**Limit.** Pages that an earlier release abandoned stay until a repair has to search the file, and that repair can still take their rows. Nothing in a page says which index it belonged to.

**Test.** `tests/cases/custody/second_index_repair_loses_intact_segments.py` and `flipped_child_pointer_loses_intact_leaf.py`.
