# The saved card of a replaced feed opened as a running feed

A model that tested the viewers at 3f5bf97 found it. The page showed "Go live" on a recording.

**Cause.** The gateway measured a replaced feed only for a page that asked for no particular segment, and a saved card asks for one.

**Fix.** It also measures for a page that opens the feed from its stored copies.

**Rejected.** Measuring for every page that asks for a segment ended a rewound page before an unreachable custodian's segments (`PageSessionTest.PlaysAReplacedFeedWithNoFinalRecordToItsLastSegment`).

**Cost.** Such a page can wait up to 5 s for an inventory, as on the first opening.

**Test.** `tests/cases/gateway/saved_replaced_feed_is_shown_as_live.py`.
