# An upgrade left a feed as short as an earlier release's recovery had made it

**Found by** the model that fixed `bug-recovery-truncates-feed.md`, as a limit.

**Cause.** Only feeds without a final revision could be raised.

**Fix.** A pole that stores more than a final revision states signs a feed progress, at its start or when it learns the revision, and that raises the length. It does not if the key is revoked or a
higher revision exists, since a thief can then have supplied the further segments.

**Cost.** A stolen pole can lengthen the listing of a finished feed too, until it is revoked.

**Tests.** `LifecycleRulesTest.PolesRaiseAFinalRevisionUnlessItsKeyIsRevoked`, `LifecycleRepairTest.PolesRaiseAFinalRevisionThatIsTooShort`.
