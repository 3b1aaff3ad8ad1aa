# A link to one version moved to another

A model that tested the clients at 1cce79a saw it after "Go live" or a drag to the end of the seek bar.

**Cause.** Both subscribed to the record's name without its version.

**Fix.** They subscribe to the link's name. Such a page goes to the newest position of its version, but does not ask to stay live, since the pole
would then move it.

**Test.** `test_a_link_to_a_version_never_moves_to_another` in `tests/e2e/test_player_versions.py`.
