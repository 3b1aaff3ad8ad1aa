# One stalled disk blocked requests that other custodians could answer

Found by a model that tested custody at 82b5ee6.

**Symptom.** With reads stalled on the custodian that lay on the shortest route, `get` timed out. It succeeded if that pole was killed.

**Cause.** A pole forwarded neither a request nor a search while it read its own copy, and the read had no timeout. It kept sending statuses,
so its neighbour saw no fault.

**Fix.** The read goes on, but holds up a search for 200 ms and a request for 500 ms. If the stalled node is itself the target, its status
says so, and the first pole of the request searches for another holder. A stalled neighbour's copy is dropped for the route, and a request
for a stalled target is refused where it would hold up a merged one with another target. The lookup of a feed's newest segment read the disk
on the main thread, and now reads it in the background too.

Two designs were rejected before they were built:

- A refusal after the timeout. It cancels the read, so a disk that is only slow and has the only copy would never deliver, and neither would a
  camera's to its custodians.
- A search by the stalled target. Its request can pass the pole that waits for it, and the two then wait for each other.

**Tests.** The stalled and slow disks of `UnproductiveHolderTest`; `tests/cases/custody/stalled_disk_hides_other_custodians.py`.

**Cost.** Status mode 3 is new. Each segment that passes a stalled custodian takes 500 ms longer.
