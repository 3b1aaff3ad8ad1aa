# `revoke --erase` destroyed a whole feed after listing only its end

A model that tested the directory and lifecycle at 82b5ee6 found it. Two custodians were cut off and the third was revoked. The list said "from
segment 9 on", and both erased everything when they rejoined.

**Cause.** After the confirmation the command took an inventory, found nothing, and signed a second erasing limit of 0.

**Fix.** The command signs exactly the listed limits. The measured length is a feed end, which erases nothing and which custodians raise. Among stored
records of one run, the highest erasing limit holds.

**Test.** `FeedLengthTest.MeasuredEndOfARevokedFeedErasesNothingAndIsRaisedUpToTheLimit`,
`tests/cases/directory/revoke_erases_more_than_listed_after_pole_revocation.py`.
