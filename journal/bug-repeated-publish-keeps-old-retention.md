# A clip that was published again expired on the first schedule

Two models that tested the core and the operator's tools at 1cce79a found it. `publish --retention 30`, repeated after 20 s, exited 0, and the clip was gone 10 s later.

**Cause.** A repeat of `publish` or `cut` took the existing version for that of an interrupted run, whatever its age.

**A first fix** took the version only during the first 1% of its period. That broke the documented resumption of an interrupted command, and still lost that 1%.

**Fix.** A repeat keeps the version and signs a new revision of it, whose age starts the period again.

**Cost.** One record for each repeat of a clip that has a retention period.

**Tests.** `CutErasureTest.RenewedSourceKeepsItsVersionForAWholePeriod`; `tests/cases/directory/repeated_publish_expires_early.py`, which also requires one version.

With the fix disabled, `CutErasureTest` failed.
