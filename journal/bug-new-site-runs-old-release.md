# Poles ran the software that the old site key had signed

A model that tested the operator's tools at 82b5ee6 found it. After a change of site key the launcher still executed the old key's package, with its overrides.

**Cause.** `releases/boot.json` was not tied to a site key.

**Fix.** The launcher checks [the binding](site-binding.md) before it selects a release, and so does a release that an older launcher has started. A refusal also removes the release's `radio.conf`, which the right certificate's next start writes again. An unbound directory keeps its releases only if its store has an order of this site.

**Test.** `tests/e2e/test_launcher.py`, `tests/cases/fleet/new_site_runs_old_site_release.py`.
