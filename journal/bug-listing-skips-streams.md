# A listing omitted an active clip, and showed a prefix as a live feed

A model that tested the clients after 82b5ee6 found it. `ridgecast_list_streams` missed a clip when one that it had visited was withdrawn.

**Cause.** Pages were selected by offset, which shifts. `ls` and a phone's lookup did the same. `is_live` ignored the kind.

**Fix.** A query can name the entry after which to list, and all three use that, as does the archive. The library skips prefixes.

**Test.** `tests/cases/forwarding/embedded_list_skips_streams.py` and `tests/consumer/catalog_paging_test.cpp`.
