# The audience figures omitted HLS players

A model that read the documented limits at 82b5ee6 listed it.

**Cause.** Only the page reported sessions.

**Fix.** The gateway runs a model of each HLS player's buffer from its segment requests. A wait lasts until the client has acknowledged the response, since the radio is the usual bottleneck and the
response leaves the gateway long before. An empty buffer with no request is a pause. The model was not compared with a real player's own measurements, and it misses a player that waits for a playlist to grow.

**Not fixed.** A node that listens to broadcasts sends nothing for each session, and its application, not the node, knows what has played. A page between two poles has no connection, and a pole that went on counting it
would count it twice once it connects elsewhere, unless reports carried an identifier. A browser cannot see a refused association.

The model for HLS players does not carry over to nodes. A pole sees the same requests from a node that plays a clip and from one that saves it with `get`, and none from one that plays from its cache or a neighbour's.
Counting requests as sessions would therefore invent sessions and their outcomes. A fix needs a new report from each node to its pole, which [came later](bug-audience-omits-node-viewers.md).

**Cost.** One `SIOCOUTQ` every 200 ms for each response in flight.

**Test.** `tests/gateway/hls_sessions_test.cpp`, `tests/cases/fleet/audience_omits_hls_viewers.py`.
