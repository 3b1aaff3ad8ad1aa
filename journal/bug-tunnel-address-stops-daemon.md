# A pole did not start while its uplink had no address

A model that tested the data path at 82b5ee6 found it. A tunnel's numeric `listen` address was unassigned, and the daemon exited with its other links and its custody.

**Cause.** The socket was bound once, in the constructor.

**Fix.** UDP and TCP tunnels bind with `IP_FREEBIND`, so they work as soon as the address appears. A port that is in use is still an error. A UDP tunnel logs when it has no route or address.

**Test.** `tests/cases/forwarding/daemon_exits_without_tunnel_address.py`.
