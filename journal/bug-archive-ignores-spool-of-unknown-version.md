# An archive was complete beside the spool of a version that the node did not know

A model found it by reading the code at ae1c009. After an eviction or the loss of all disks, the spool has the last copy, and `export --all` exited with 0 without a word.

**Cause.** A spool was reported only if the history called its version expired.

**Fix.** It is listed as skipped, with status 3. It is not written, because the version may have been withdrawn. The spool of a clip has no description, so its file name decides whether it is under the prefix.

**Cost.** `/a/b_c` and `/a/b/c` give the same file name, so such a spool of the first is also reported in an archive of `/a/b`.

**Test.** `custody/archive_ignores_spool_of_unknown_version`, which fails at 4f23302. It uses new disks, since an eviction needs a full directory. It also covers the regular file `._X.mkv.partial`.
