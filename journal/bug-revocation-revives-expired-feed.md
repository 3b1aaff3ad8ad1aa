# A plain `revoke` made an expired feed `untrusted`

A model that tested the operator's tools at 1cc9473 saw it once, and another reproduced it on real processes. For one retention period after the revocation, `ls --all` showed the feed as `untrusted`,
and `export --all` exited with 3 and advised a `--keep-before` that could serve nothing.

**Cause.** The revocation voids the final revision, or the origin's feed end. The feed then counts as running until the revocation, and expires one period after that.

**Fix.** A void feed is `expired` if its own end and all its revisions were a whole period old when the revocation arrived, and no record reports a greater length. It was `expired` just before the revocation too, so a thief gains nothing.
The rule for custody is unchanged.

**Cost.** One more pass over the revisions and feed ends when a void feed is evaluated. None was measured.

**Tests.** `RevokedExpiredFeedTest`. Its first two tests fail without the fix, and the others show where the rule must not apply.
