# One playout cursor, with one target delay

**Problem.** Live playout was written twice: `Session` with `PlayoutBuffer` for nodes, and `SegmentPusher` for pages. Each had its own
next segment, buffer model, resume point for each version, start rule, delay limit, retained lag and skip count, one in lags from
publication and one in delays from capture. Seven buffer thresholds of the last hop were constants that suited only 6.9 s. At a
target of 4.5 s a page's buffer never reached the 2.5 s for enhancement layers or the 3.4 s for a move.

**Decision.** `PlayoutCursor` holds that state and those rules, takes the time and a `LiveFeed` as arguments, and does no I/O. The
two drivers keep what really differs: a node fetches up to four segments ahead and releases them when they are due, and a pusher
sends one at a time and takes the page's reports. `PlayoutTarget` has three numbers, and derives the seven thresholds.

| | target delay | start wait | delay limit |
| --- | --- | --- | --- |
| page | 6.9 s | 1.9 s | 8 s |
| node | 5.4 s | 0.7 s | 7.8 s |

The two start rules turned out to be one: the newest segment that is at least the target less the start wait behind the camera.

**Where the copies differed.**

| | node | page | now |
| --- | --- | --- | --- |
| a segment exactly on the boundary of the start rule | the newer | the older | the newer |
| the target grows with a fast path's transit time, up to 6.5 s | yes | no | yes; it has no effect above 6.5 s |
| a stalled viewer keeps a retained delay | no | yes | yes |
| on a path with long bursts that is not slow, the start is no older than on a fast path | no | yes | still only the page, in one line of its driver |

**Options.**

- One factor for the whole response queue, set by the latest request, as in the first low-delay prototype. With a delay for each
  viewer, the queue would then judge one viewer's slack by another's threshold. Each queued response now carries its target, and the
  pole's slack is the minimum of the slacks after each is divided by its viewer's scale. Admission and the pause keep their constants in that unit.
- One target for both clients. Not tried: it changes every node figure, and belongs to the work on a delay for each viewer.

**Check.** Sessions, counters and airtime are identical to those of the previous commit in 16 runs: smoke (browsers, nodes, `ndn`, `cdn`),
front-row (`cdn`), overfull-poles, narrow-channels, main-stage-failure, carried-copies, single-radio, jammed-bridge, jammed-landing and
jammed-shortcut, the last four with nodes, and three of those with browsers too. The change gains nothing by itself.
