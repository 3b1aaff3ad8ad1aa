# Later pages of replays never changed

A model that tested the pages in Chromium at 82b5ee6 found it. "Older" skipped replays, and once showed "25–24 of 24".

**Cause.** A later page was fetched only when the viewer turned to it.

**Fix.** It is fetched again with each new catalogue, and an emptied page gives way to the last one.

**Test.** `tests/cases/gateway/later_replay_page_is_stale.py`.
