# A trial passed an unusable backbone channel

A model that read the documented limits at 82b5ee6 listed it. A trial pole with no peer on the new channel found the mesh on the old one, and passed.

**Cause.** Rejoining counted routes, on any channel.

**Fix.** In a trial of new radio settings, routes count only while the backbone radios are on the planned frequencies and widths. The first fix compared no width, and excused an access radio with a 10-minute radar check. An attempt now waits up to 12 minutes more for that radio, and renews the launcher's watchdog meanwhile. The pole decides this, so it also holds for an older command.

**Test.** `tests/fleet/switch_test.cpp`, in virtual time.
