# `revoke --erase` just after poles rejoined erased a clip that they had before the cutoff

**Found by** a model that tested the core at f03c3d0.

**Symptom.** Every pole answered and had the same records, but their higher ages had yet to reach the operator's node, 7 hops away.

**Cause.** The coverage check compares sets of records, not ages.

**Fix.** `--erase` asks each pole for a hash of the key's records that it dates before the cutoff. The hash must match a prefix of the node's own list, oldest first, that ends at most 3 s after the cutoff.
The command repeats the check for 15 s, and then treats a pole that disagrees as silent. If only its arrival time puts a version after the cutoff, it also signs a cutoff record, so later ages serve it again.

**Failed and rejected.** The first fix waited 15 s and planned again, which proved nothing: an error from a partition that broke no adjacency can last until the comparison every 10 minutes.
A flag for pending age comparisons misses a short partition. A count in place of the hash lets a record near the cutoff hide one that is far off.

**Cost.** One more inventory, for which each pole scans its directory; none was measured. Two records that arrived on either side of the cutoff, in another order on some pole, make the command spare everything until the cutoff is moved.

**Tests.** `LateRecordTest.PoleThatKnowsAnEarlierArrivalIsUnsynchronized`, `tests/cases/directory/revoke_erases_clip_before_ages_arrive.py`.

With the fix disabled, its part of `LateRecordTest` failed.
