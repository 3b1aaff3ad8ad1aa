# The history checker reported two final lengths for a raised estimate

A model that ran the checker saw the false alarm.

**Cause.** It took every `segment_count` as final, although poles raise one that has `is_length_estimated`.

**Fix.** The two checks of final lengths skip estimates. The checks of a viewer's end still use them.

**Test.** `tests/cases/history/check_history.py --self-test` gives operations differing certain lengths, and requires a violation.
