# 20 s of read errors made a running pole discard intact video

A model that tested the core at 1cce79a found it.

**Cause.** A repair gave up each page after 5 s, provided that one other page could be read, and the kernel had that one in its cache. When the errors ended after four pages,
they looked like four bad pages.

**Fix.** Most of 32 pages across the file must be readable. Before a repair changes anything, it reads the pages that it gave up once more, and stops if one has recovered.

**Test.** `tests/cases/custody/transient_read_errors_destroy_intact_entries.py`.
