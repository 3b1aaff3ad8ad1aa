# After a corrected typo, a pole started without its confirmed release

A model that tested the fixes of fleet, provisioning and alerts found it. It took six failed starts, or 12 s under systemd.

**Cause.** Since the launcher leaves unknown keys to the release, it counted each start before anything had read the configuration.

**Fix.** If the installed program refuses `ridgecastd.toml`, the launcher runs `--check` with the selectable releases, and exits without counting unless one accepts it. Not counting at all would let a crashing trial run for ever on a pole with a later key.

**Cost.** On such a pole, one or two more short processes at each start.

**Test.** `tests/cases/fleet/config_typo_drops_confirmed_release.py`, `tests/e2e/test_launcher.py`.
