# What shows that something does not exist

**Problem.** "Complete", "ended" and "not found" each followed from the silence of fewer than three known poles, or from no check at all. Seven faults came from that.

## Old disk images

| evidence that a pole still has what it acknowledged | verdict |
| --- | --- |
| A clean-shutdown marker or a counter on the disk | An image has them too. |
| The store's inode or birth time | Not built. It misses a block-level image and a copy in place. |
| Other poles remember its start count | Not built. It misses an image taken after they last met. |
| It has met every silent pole since its start | Chosen. A rollback needs a start, and the evidence is only in memory. |

The first version counted every restarted pole for every answer. One dead pole and a night's restarts then ended all "not found" answers and all estimated ends.
Archives, erasures and withdrawals keep that rule. Answers that a viewer can ask for again tolerate one old image among a record's custodians.

The first version also took a route for contact. A simulated restart showed that neighbours still advertise a pole that has just died, so a route counts after 25 s.
A pole with an empty disk still takes such a route into its roster, if it starts within seconds of the other pole's death.

Stores of earlier releases must give a complete archive on a lone pole, so the first start on one is exempt. An image from before the upgrade is therefore not recognised. That does not hold for a store of fb38bde, which has no roster: its lone pole exits with 3.

## Poles that were never seen

A group that never had a route to the rest has the same network inputs as a whole site, so the evidence must come from its configuration.

| source | verdict |
| --- | --- |
| A configured tunnel that never connected | Not built. Radios have none, and a spare camera's looks the same. |
| A serial number in each certificate | Not built. The first poles learn nothing of later ones. |
| The issued keys beside `site.cert` | Chosen. `provision` rewrites `pole-ids` only if it lists a removed pole, so a new pole changes no other directory. |

Three undeployed poles cannot be told from three that hold video, so they cost status 3. `archive_power_loss_at_every_step.py` had relied on poles that never met, and now revokes them.

## Missing names

| design | verdict |
| --- | --- |
| `publish` waits until every reachable pole has the record | Not built. It does nothing for a pole whose link is down. |
| Count the missing routes | Kept as a shortcut to `not_ready`. Routes outlive a link and precede records. |
| Cache one inventory for some seconds | Not built. A publication within that time is denied. |
| An inventory that starts after the query | Chosen. All lookups of a node share it. |

Every pole hears every inventory, so each charges all of them to its own token bucket, and 40 queries a second hold for the whole site with no new message.
With 40 simulated poles that each ask for a missing name every 2 s for a minute, the site sends under 5,000 queries; with no budget it would be 48,000. The cost is `not_ready` for
a missing name while a crowd asks for one: a site of 400 poles affords a check every 10 s.

A 100 ms pause between checks and a 20 ms poll raised a flooding phone's queries from under 150 to 240 in `FloodOfMissingNamesIsThrottledAndHarmsNoOtherPhone`, because it repeated each query
and stayed under its quota. The pause is gone, and an inventory ends with its last answer.
