# A download failed on a disk without permissions

Found by a model that read the source while it fixed the archive.

**Symptom.** If `chmod` fails, as it can on FAT, the first attempt at each file ended with "cannot open directory".

**Cause.** `lock_directory` took a failure to restrict its new directory for a failure to create it.

**Fix.** It ignores that error. The output's record no longer depends on modification times either, which FAT rounds and shifts with the time zone.

**Tests.** `test_a_disk_without_permissions_takes_a_download`, which injects the error with strace. The test machine's kernel has no FAT driver, so no
real FAT disk was tried.
