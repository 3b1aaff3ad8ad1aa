# A child pointer that flipped while the pole ran hid intact video until a restart

A model that tested the store at 2fc4dc8 found it.

**Cause.** Only the writer verified checksums. A reader that follows a wrong pointer to another leaf finds no row, which is no error, so no check started.

**Fix.** Readers verify the interior pages of both b-trees. A mismatch fails no read, since the checksum may be what is wrong; it starts the check that a failed read starts, at the same doubling intervals.
The check first drops the writer's cached pages, which could hide the damage. Until it ends, the hidden layers count as lost, as after any damaged interior page.

**Cost.** A 4-byte read and a CRC-32 for each interior page that a reader loads. The time was not measured.

**Tests.** `custody/flipped_pointer_hides_video_until_restart`, and the two `PageChecksumsTest.ReadThroughADamaged...` cases. They failed without the fix.
