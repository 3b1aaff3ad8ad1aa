# A search of the map for "dead" missed poles with a flat battery

A model that tested the pages in Chromium at 82b5ee6 found it.

**Cause.** The search matched only the label of a pole's symbol.

**Fix.** Every dead node matches the word.

**Test.** `tests/e2e/test_large_map.py`, which had asserted the wrong list.
