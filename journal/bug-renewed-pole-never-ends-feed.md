# A pole with a new key never ended a feed that was signed with `--key`

**Found by** a model that tested the core at f03c3d0.

**Cause.** A successor's feed end needs a key that covers the name, and a pole's covers none. Nothing that the site key has signed ties the new key to the old one.

**Fix.** The disk ties them. When a feed begins on a pole, the feed's own key signs an end with a lower bound of 0, which the pole stores and does not publish. A daemon that may not sign the end
publishes its measured length as a progress report, and then that record. No format is new, and the publisher's key is not stored.

**Rejected.** Accepting any pole's end would let one stolen pole end every running feed for its viewers. A presigned end that is certain would make a pole that gets it before the report deny the whole feed.

**Cost.** One signature and one stored record for each feed on a pole; none was measured. The length keeps `is_length_estimated`, so clients confirm it with an inventory.
A feed that began before the upgrade has no such record: revoking the old key ends it (`bug-revoked-origin-reopens-feed.md`).

**Test.** `tests/cases/directory/renewed_pole_never_ends_feed.py`.
