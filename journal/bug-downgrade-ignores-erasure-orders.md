# After a downgrade to 82b5ee6, erased versions are only `withdrawn`

A model that tested upgrades at 1cc9473 saw it once, and another reproduced it on real processes. It is not fixed.

**Cause.** `withdraw --erase` signs a reversible withdrawal and an erasure order. 82b5ee6 cannot decode the order. Destroyed bytes stay destroyed, but its `restore` serves an erased cut again if the source is intact. The next upgrade applies the order again.

**Why no fix exists.** The only record that 82b5ee6 takes as an erasure is an irreversible withdrawal, which there also destroys every cut of the version, [listed or not](bug-erasure-destroys-unlisted-cut.md). Signing one would trade a wrong state for lost video.
After a downgrade, repeat each `withdraw --erase` with the old command, which accepts that.

**Test.** None: it needs a second checkout, and a released program cannot change.
