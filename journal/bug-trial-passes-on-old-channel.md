# A trial passed an unusable backbone channel

A model that read the documented limits at 82b5ee6 listed it. A trial pole with no peer on the new channel found the mesh on the old one, and passed.

**Cause.** Rejoining counted routes, on any channel.

**Fix.** In a trial of new radio settings, routes count only while the backbone radios are on the planned frequencies. Widths are not compared. An access radio with a 10-minute radar check still cannot be judged within a trial.

**Test.** `tests/fleet/switch_test.cpp`, in virtual time.
