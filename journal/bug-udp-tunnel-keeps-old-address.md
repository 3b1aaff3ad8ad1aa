# A UDP tunnel stayed dead after its host's address changed

A model that tested the data path at 82b5ee6 found it. Every send failed until a restart.

**Cause.** `connect` fixes the source address of a socket that is bound to the wildcard.

**Fix.** Each second the tunnel asks the kernel, with a probe socket, which source it would select, and connects again if that has changed. Reacting to failed sends would miss a
changed route whose old address is still assigned. It costs four system calls a second for each tunnel.

**Test.** `tests/cases/forwarding/udp_tunnel_dead_after_address_change.py`.
