# The operator's token stayed in the address bar

A model that tested the pages in Chromium at 82b5ee6 found it. A `#token=` link did nothing in a tab that already showed `/operator`.

**Cause.** The fragment was read only when the page loaded, and such a link does not reload it.

**Fix.** The page also reads and removes it on `hashchange`.

**Test.** `test_a_token_link_signs_in_a_tab_that_shows_the_page_already` in `tests/e2e/test_valley_map.py`.
