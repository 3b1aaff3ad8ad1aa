# A `publish` out of range exited with 0, but the name kept an earlier publication

**Found by** a model that tested the core at 1cc9473.

**Cause.** A repeat reuses its version if the node knows no higher one. Out of range, the node had missed one, and nothing looked again.

**Fix.** Before it exits with 0, `publish` compares the name's higher versions with its own running time. If all of them had reached the poles before it began, it publishes the clip again, above them.
Ages are lower bounds from monotonic clocks, so a later publication is never replaced. The same check corrects a version that a wrong clock or an older release has put too low, if `publish` is still running.

**Rejected.** Never reusing a version out of range: each repeat of an interrupted hand-over would then store the clip once more.

**Cost.** Two more control requests for each clip. A repeat also takes an inventory of the poles' records, which lasts 3 s if one that has a route does not answer. None was measured.

**Test.** `tests/cases/history/offline_repeat_loses_to_earlier_clip.py`.

**A race in that check.** The test failed in one of five full runs: `publish` exited with 1 and `not_ready`, 0.2 s after the partition healed. A node that was out of range counts as ready until it meets a pole,
and then catches up. That can happen between the command's wait for readiness and its queries of the directory. The first fix made `publish` poll again.
But `live`, `revoke`, `restore`, `set-time`, `announce`, `export` and `ls --all` had the same window, and in `live` it ended the feed. So the control client now repeats each such query once the node is ready.
`ControlClientTest` forces the order with a scripted daemon.
