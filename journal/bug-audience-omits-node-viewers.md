# The audience figures omitted viewers with a node

`tests/cases/fleet/audience_omits_node_viewers.py` showed it: a site on which only nodes watch had 0 sessions, however badly they froze.

**Cause.** Only a gateway put sessions into the ledger, and only the poles' ledgers were summed.

| option | verdict |
| --- | --- |
| The pole infers sessions from requests, as it does for HLS | Rejected: a download makes the same requests, and a phone that listens to broadcasts makes almost none |
| The application reports its playback through a new call | Rejected: existing programs would stay uncounted |
| The node measures the session, and a phone reports it to its pole | Chosen. `SessionObserver` already promises delivery for playback in real time, so the node knows when the buffer is empty |

The report takes whatever is in the phone's ledger, so pages on a phone's own gateway count too.

**Roaming.** Reports carry no identifier, so a pole cannot tell that a session has moved. The first design kept a session for 25 s, to survive a lost report. By calculation, that counts a phone that changes
poles every 30 s about 1.5 times. A report now counts for one interval and 0.5 s, and a phone that roams waits for its next regular report. A lost report hides the session for 10 s instead.

**Accuracy.** 150 walking nodes on 12 poles for 200 s, with sessions of 20 to 40 s and one of two cameras cut off for 12 s. `audience_bench` ran with the simulated phones calling `Node::start_session`.

| seed | sessions: map, checker | good: map, checker | good on the cut-off stage: map, checker |
| --- | --- | --- | --- |
| 11 | 873, 907 | 0.934, 0.935 | 0.803, 0.805 |
| 12 | 888, 901 | 0.938, 0.931 | 0.824, 0.805 |
| 13 | 872, 899 | 0.938, 0.936 | 0.816, 0.812 |

**Cost.** One unicast with about 15 bytes of content every 10 s for each watching node, which is 18 frames a second on a pole with 180 of them. Its airtime was not measured.

**Invented stages.** A report names its stage, which a page cannot, and one device can pose as many phones. A telemetry report that is too large merges one stage at a time, and is encoded again after each.
With 800, 4,000 and 8,168 invented stages, one report took 0.03, 0.44 and 1.6 s of CPU time, and the ledger's budgets allow about 39,000. The ledger now merges all but 127 in one pass first.

**Not done.** The simulator's phones still call `Consumer::start_session`, so they send no report and a simulated map omits them. The change is one line in `src/testbed/workload/workload.cpp`, but it shifts
every seeded run with nodes.

**Tests.** `NodeSessionsTest`, and `tests/cases/fleet/audience_omits_{node,phone}_viewers.py`, which both exit with 1 without the change.
