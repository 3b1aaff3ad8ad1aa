# The seed of the fallback store took a pole's last disk space

A model that tested fleet releases found it, in the first build that [saves a seed](bug-fallback-store-drops-revocation.md). No release has it.

**Symptom.** A pole had 800 KiB of free space, and free pages in `store.db`. `fleet switch` failed on it with `cannot write releases/boot.partial`.

**Cause.** A store takes no record with under 8 MiB free, so the seed was not saved. Its empty store stayed, and reserved up to 1 MiB for its log.

**Fix.** A seed that cannot be saved is removed before the launcher writes its boot state.

**Cost.** None was measured. Such a pole's fallback store starts empty.

**Test.** `FallbackMergeTest.ASeedThatCannotBeSavedTakesNoDiskSpace` fails without the fix. The tester's script mounts a file system, so it is not in CI.
