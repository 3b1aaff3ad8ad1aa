# The installed launcher refused a key that the release knew

A model that tested the operator's tools at 82b5ee6 found it. After a fleet upgrade from c3ac295, a newly provisioned `ridgecastd.toml` stopped the pole at every start.

**Cause.** The launcher validated the whole file before it selected a release.

**Fix.** It reads only `data_directory` and `site_certificate`; the selected program validates the rest. Launchers that are already installed cannot change, so in a directory of such a version `provision` writes the later keys to `ridgecastd-wifi.toml`, which the daemon merges. The first fix only warned, because a second file for all poles would cost those of 82b5ee6 their Wi-Fi password and rates; limited to directories that never had the keys, it costs them nothing. A bad configuration now counts as a failed start of the release.

**Test.** `tests/e2e/test_launcher.py`, `test_provision_repeats.py`, and `tests/cases/fleet/installed_launcher_rejects_release_config.py`, which needs a build of c3ac295.
