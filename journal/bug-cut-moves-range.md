# `cut --last T --duration D` published another range

A model that tested publishing at 82b5ee6 found it. With a version shorter than T it published the first D of that version, with `is_shortened` false.

**Cause.** The start was clamped before the duration was added, and `cut` compared only lengths.

**Fix.** The interval is computed first and then intersected with the version, also for `get`. An empty result is bad input. `is_shortened` compares
both ends.

**Tests.** `tests/cases/publishing/cut_last_publishes_other_range.py`; `SegmentRange.DoesNotMoveARangeThatStartsBeforeTheStream`,
`test_a_cut_that_lacks_the_end_of_its_range_warns`.
