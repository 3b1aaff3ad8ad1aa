# The installed launcher refused a key that the release knew

A model that tested the operator's tools at 82b5ee6 found it. After a fleet upgrade from c3ac295, a newly provisioned `ridgecastd.toml` stopped the pole at every start.

**Cause.** The launcher validated the whole file before it selected a release.

**Fix.** It reads only `data_directory` and `site_certificate`; the selected program validates the rest. Launchers that are already installed cannot change, so `provision` warns, once, when it adds the later keys to a directory of such a version. Moving those keys to a second file was rejected: poles of 82b5ee6 would silently lose their Wi-Fi password and rates. A bad configuration now counts as a failed start of the release.

**Test.** `tests/e2e/test_launcher.py`, `test_provision_repeats.py`, and `tests/cases/fleet/installed_launcher_rejects_release_config.py`, which needs a build of c3ac295.
