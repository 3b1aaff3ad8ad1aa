# Where a feed without a final revision ends

## Problem

Three things ended such a feed: a restarted daemon, the expiry of its key, and a revocation. Each took the lower of a clock estimate and
an inventory and made it permanent. Both can be too low: the clock omits backlogs and outages, and an inventory omits silent poles.
Ten reproduced faults hid or erased acknowledged segments this way. Waiting for a complete inventory is no answer, because a dead feed then
hides a running camera for as long as three poles are off anywhere.

## Options

They were compared by reasoning and against the fault cases; only the last was built.

| option | why not |
| --- | --- |
| Add the schedule's tolerance to the estimate | It gives a thief up to 100 s, and does not cover a late hand-over. |
| Raise a past cutoff to the inventory | The inventory has no times, so a thief keeps everything. |
| The camera repeats its inventory and raises its end | The camera may have left, or be the stolen one. |
| Poles store each segment's arrival time | It needs a stored format and a query, and re-replication loses the times. |
| Poles sign what they store, when the records understate it | Chosen. |

The record's age dates the statement, and replication keeps it after its pole has gone. The same record raises a low end, corrects the
schedule for a cutoff or an expiry, and refutes a forged stall. A pole signs only on a discrepancy, at most every 400 ms for a feed, so a feed
on schedule costs nothing (`FeedEndTest.FeedOnScheduleCausesNoReports`).

## Consequences

- An end can be too low for a while, so it must not end custody. The old rule expired a feed once its first retained segment reached its end,
  which for an end of 0 was at once. A feed now expires a retention period after its last end, as with a final revision.
- Segments that a cut-off pole accepted after a key's expiry at first stayed playable; `bug-cut-off-pole-extends-expired-feed.md` ends that.
  A revocation's limit is never raised this way.
- A viewer can get `end` at a lower bound while all poles that store the rest are unreachable. `export` reports that end as uncertain.
- A stolen pole can lengthen the listed feed until it is revoked. It cannot shorten one, or end one that is running.
