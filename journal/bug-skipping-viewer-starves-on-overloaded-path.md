# On an overloaded path, a viewer who skipped ahead could freeze for good

Found by `SpareCapacityTest.OverloadedChainFreezesViewersOnlyForItsDeficit`, which failed on about one seed in five since 82b5ee6. Its chain carries 78% of the base layer.

**Cause.** Poles send older base layers first, so a viewer who skips alone gets nothing while others request the backlog. A viewer was meant to skip only at a lag of 30 s or after 6 s with no segment. Two paths ignored that rule:

- A node that had had no segment for 3.5 s looked up the live edge, and joined it. It then did so again every few seconds, which abandoned each fetch.
- A page that had reconnected was a few segments behind its pole's other pages. Its gateway took the cached successor for a sign that the path had caught up, and moved that page to the live edge.

**Fix, for nodes.** The lookup obeys the rule. Of 40 fresh seeds (offsets 0 to 7 and 108 to 139), 9 had a viewer who was frozen for over 22% of the time, and none has now. The worst fell from 75% to 16%.

**Cost.** After an outage on a slow path, a node skips after 6 s with no segment, not 3.5 s. That was not measured. Fast paths are unchanged.

**Undone, for pages.** A stalled page on a slow path got its next segment if that was cached and the one to which it would skip was not. That lowered the failing seeds from 21 to 1.
But the same holds for every lone page after a gap in its Wi-Fi, since its pole has prefetched. In Chromium such a page stayed 25 s behind the camera for good, not 6.6 s, which is the worse bug.
A repair needs evidence that other pages are requesting the backlog.

**Not kept.** A node that returns to its old position if a skip brings nothing changed no run of 72, once the lookup obeyed the rule.

**Tests.** That test, unchanged, which failed without the fix. `OverloadedChainKeepsPagesToItsDeficitOnEverySeed` is expected to fail.
`tests/cases/gateway/page_stays_behind_after_wifi_gap_on_slow_path.py` shows what the rule for pages broke.
