# A file that was truncated during encoding was published in part

A model that tested publishing at 82b5ee6 found it. 6.6 s of 60 s were published with exit 0.

**Cause.** Only the pass before the encoding checked the file.

**Fix.** That pass keeps a checksum of the size and first 4 KiB of each packet, and the encoding pass must read the same packets. Comparing
modification times would also refuse a recording that only grows.

**Cost.** 4 bytes of memory for each packet.

**Tests.** `tests/cases/publishing/input_truncated_during_encoding.py`.
