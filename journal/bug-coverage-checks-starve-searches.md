# Requests for unknown names made acknowledged video unfetchable

The custody audit of fault site 549 showed it. It was a regression of [the evidence for "not found"](evidence-of-absence.md).

**Cause.** Each missing name asks all poles for an inventory. They share a budget by hearing one another's queries, which at 88% loss they do not. Each flooded node
then repeated its failed check without a pause: 26,000 queries in a run, in the class of control traffic that holder searches use.

**Fix.** After a failed check, a node answers `not_ready` for 0.5 s, doubling to 30 s, before it checks again. These inventories have a datagram port of their own, and the lowest class of the control budget,
with no quota. Inventories that an operator's command takes keep their class.

| with the jam's start shifted in steps of 0.01 s | audits that fail | runs with a storm |
| --- | --- | --- |
| 1cce79a | 0 of 42 | 10 of 42 |
| before | 5 of 14 | |
| with the pause (f03c3d0) | 1 of 42 | 18 of 42 |
| with the pause and the class | 0 of 42 | 12 of 42 |

One failure in 42 is weak evidence by itself, so a unit test checks the order of the classes.

**Cost.** After a long outage, "not found" can come up to 30 s late. While a backbone radio has spent over 45% of its control budget, a missing name gets `not_ready`. How often that is on a busy site was not measured.

**Wrong guess.** The longer timeouts on saturated channels were suspected first. Builds from before them failed as often.

## The storm, which is still open

The check for a collapse reports that requests and control frames displace a base layer on this site. The inventories are not its cause.

| attempt, each on top of the class | runs with a storm |
| --- | --- |
| no coverage checks at all | 13 of 42 |
| at most 20 deferred frames a second to lossy neighbours | 11 of 24 |
| 5 a second, Interests deferred too, and routing unicasts on lossy links charged four times | 8 of 28 |

The last cut requests and control from 12 s to 10 s of airtime. None was kept. The storm also showed in one run without the second flood.

In one run, all nodes together sent for 10 to 35% of each second from 28 s on: about 11% the flood and its answers, and most of the rest routing's probes and repairs.
Every base layer that expired from 31 s to 41 s was for a pole with 88% loss, and the share of good sessions was one third in every variant. So the loss probably causes the drops,
and the check fires because little else is left to send. The check was not changed.

**Tests.** `ControlBudgetTest.CoverageChecksLeaveMostOfTheBucketToSearches`; `test_site_549_has_no_violation_but_its_storm`, whose start of 9.57 s failed at f03c3d0. `test_site_549_has_no_storm_of_requests` is expected to fail.
