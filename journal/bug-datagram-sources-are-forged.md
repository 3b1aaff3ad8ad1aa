# A pole could send datagrams in another node's name

A model that read the documented limits at 82b5ee6 listed it.

**Cause.** Only each hop was authenticated. Receipts and reports have signatures, but offers and inventory pages had none, so a stolen pole could answer an archive's inventory for every other pole.

**Wrong guess.** That a fix needs the distribution of certificates. A node's identifier is the digest of its key, so a datagram can carry the key.

**Fix.** The source signs the destination, the port and the body, and the destination verifies that. Poles on the way do nothing new.

**Remains.** Telemetry datagrams have no such signature, because they must work between releases; their reports are signed. A pole on the path can repeat or drop a datagram, as the radio can.

**Cost.** At most 165 bytes, one signature and one verification for each datagram.

**Test.** `HostileNeighborTest.APoleCannotSendADatagramAsAnotherNode`. It fails without the verification.
