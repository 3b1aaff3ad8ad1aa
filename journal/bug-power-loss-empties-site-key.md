# A power loss could empty a new site key

A model that tested the core at 82b5ee6 saw it in the code: `ridgecast key` exited 0 without syncing. On an ext4 image that dropped its unsynced writes, the key was gone.

**Fix.** The command syncs the key, its certificate and their directory. `save_identity` itself does not, because the emulator saves up to a thousand keys that need not survive.

**Test.** `tests/cases/custody/power_loss_empties_site_key.py`.
