# Half of a WMV file was published with status 0

A model found it with a test for `bug-long-frames-count-as-truncation.md`; 82b5ee6 has it too.

**Cause.** libavformat reports no duration for an ASF file that is much shorter than its header says, so nothing was compared.

**Fix.** The header's packet count and size give the least size of the file. The declared file size was not used, because a file whose index is
missing still has all its video. A header that is marked as a broadcast, or whose file properties are not in the first 4 KiB, declares nothing.

**Test.** `tests/cases/publishing/truncated_wmv_is_published.py`.
