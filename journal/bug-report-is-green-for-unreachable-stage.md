# The report was green for a site whose stage reached nobody

A model that tested the pages at 82b5ee6 found it, with three scenarios that have a camera or a group out of range.

**Cause.** The answer used only the site's ratio of good sessions. A small or absent audience hides a feed in it, and a group that starts in the last 10 s is not in it at all.

**Fix.** A source with no link to the site gives "No". A group or feed under 99%, or a group with no counted session, gives a warning that names it.

**Test.** `test_report_is_not_green_if_a_source_or_group_is_out_of_range` in `tests/e2e/test_run_results.py`.
