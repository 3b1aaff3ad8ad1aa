# Requests looped through a restarted pole

Found in simulated routing tables by the model that wrote [routing-protocol.md](routing-protocol.md).

**Symptom.** A restarted pole has lost its feasibility distances. It can choose a next hop whose route leads through a neighbour that still holds the pole's previous advertisement.

**Cause.** We expected the lost session to break that loop, since the pole cannot verify the neighbour's tag. That holds for datagrams. But a pole accepted any tag from an address with no adjacency,
as if it came from a phone with no credential. It forwarded the stale neighbour's request, which went round the loop, and counted that pole as a viewer.

**Fix.** A pole's tag with no session is rejected. The neighbour's next request has the new session, whose handshake has deleted its old routes. Waiting out the neighbours' 20 s timeout after each start would
keep the tables loop-free too, but would freeze every viewer after a restart.

**Test.** `RestartLoopTest.RestartedPoleForwardsNoRequestOfAStaleSession` failed without the fix.

**Cost.** None was measured. The neighbour already dropped the replies to those requests, which had no credential.

**Limit.** Plain Interests have no credential. One can go round once, and its nonce then ends the loop.
