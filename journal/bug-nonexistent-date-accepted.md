# `--keep-before` and `set-time --to` accepted dates that do not exist

A model that tested the operator's tools at 82b5ee6 found it. `2026-11-31` was taken for 1 December, so a typing error moved a cutoff by a day.

**Cause.** `av_parse_time` checks only that the day is at most 31.

**Fix.** The date is also checked against the calendar, and the command exits with 2.

**Test.** `tests/cases/directory/nonexistent_date_is_accepted.py`.
