# A silent connection blocked the RTMP listener for 15 s

A model that tested publishing at 82b5ee6 found it. The next sender got "Connection refused".

**Cause.** libavformat closes its listening socket when a peer connects, and the standby listener began only after the first packet.

**Fix.** `SenderAcceptor` tries to listen again every second until some peer has sent video, with up to eight attempts at once. A peer that is refused
no longer displaces a stalled sender either.

**Cost.** One failed `bind` a second while no sender is connected.

**Tests.** `tests/cases/publishing/idle_connection_blocks_rtmp_listener.py`.
