# A page showed "Nothing is published" while the feed ran again

A model that tested the clients at f03c3d0 found it. A viewer opened a dead camera's feed whose segments had all expired. The feed then ended, and the camera published again.

**Cause.** An `end` before any segment closed the page's session for good.

**Fix.** Such a page stops watching, and requests the name again once the catalogue lists another version. A link to one version still fails for good.

**Cost.** None measured.

**Test.** `tests/cases/gateway/page_stays_not_found_after_expired_feed.py`, in Chromium.
