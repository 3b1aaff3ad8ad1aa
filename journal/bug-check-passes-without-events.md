# `check` passed a history whose events were missing

A model that tested overload at 82b5ee6 found it. An absent, empty or truncated `events.jsonl` gave exit status 0.

**Cause.** Nothing recorded how many events a run had.

**Fix.** `outcome.json` has `event_count`, and fewer events give exit status 2. A history of 82b5ee6 has no count, and must only have an event.

**Test.** `tests/cases/overload/check_passes_without_events.py`.
