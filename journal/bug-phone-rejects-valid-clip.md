# After an outage of all poles, a phone rejected an expired key's valid clip

A model that tested the directory and lifecycle at 82b5ee6 found it. Resolving it, and `ls`, timed out.

**Cause.** The phone's age of the site time included the outage, and the pole's age of the clip did not.

**Fix.** A phone lowers its ages to those in its pole's replies.

**Test.** `FeedEndTest.PhoneAndPublisherThatRanThroughAnOutageAgreeWithThePoles`,
`tests/cases/directory/phone_rejects_valid_clip_after_pole_outage.py`.
