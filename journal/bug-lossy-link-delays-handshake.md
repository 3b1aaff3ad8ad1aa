# A handshake over a lossy link took 13 s

A model found it while restoring the original form of `DeliversEveryLayerOverFiveHopsAtFortyPercentLoss`, which then failed on 8 of 100 seeds, its own among them.

**Cause.** The flood of the record was suspected, but on the test's own seed it crossed all five hops within 0.5 s. The publisher and its pole had taken 13.5 s to
become neighbours. The wait between handshake attempts grew quadratically, even after the neighbour had answered.

**Fix.** Once the neighbour has sent its nonce, the link works in both directions, and the wait grows linearly. The control budget still bounds the attempts.

**Test.** That test, in `tests/forwarder/fetch_test.cpp`. It still fails on 2 of 100 seeds, which were not examined; at 82b5ee6 it failed on 3.
