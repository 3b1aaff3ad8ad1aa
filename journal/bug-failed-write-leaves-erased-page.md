# A failed write left one free page of erased video

A model that tested the store found it, with one `EIO` during [the overwrite of free pages](bug-free-pages-keep-erased-bytes.md).

**Cause.** The writer marked the page as zero before the write, so the repeated step skipped it.

**Fix.** A failed write clears that mark.

**Cost.** A page that can never be written is tried again after each commit, with a logged error, and the free pages after it keep their bytes. No time was measured.

**Test.** `PageChecksumsTest.PageClearingRepeatsAFailedWrite` fails without the fix.
