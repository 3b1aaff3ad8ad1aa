# A pole's key can advertise false routes

A model that read the documented limits at 82b5ee6 listed it, with [forged datagram sources](bug-datagram-sources-are-forged.md) and [replayed beacons](bug-replayed-beacons-divert-phones.md).
It is open: `HostileNeighborTest.APoleCannotInventARoute` is expected to fail. It lets no altered video pass a node's verification.

A route's distance is its neighbour's claim, and a stolen pole has a valid key until `revoke`. Signed paths, a new feature, would stop invented routes, but not a pole that
advertises a true route and drops its traffic. Revocation is the remedy for both.
