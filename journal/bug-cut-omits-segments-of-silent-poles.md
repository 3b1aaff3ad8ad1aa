# `cut` left out segments that silent poles stored

A model that listed the open bugs wrote the script. With two custodians silent and the third revoked, `cut` exited 0 with a part of its range.

**Cause.** It trimmed whatever an inventory lacked if fewer than three poles were silent. A revoked pole did not count, nor did one that awaited a repair.

**Fix.** It trims only if every pole answers. With one or two silent, a missing segment gives `not_ready` and nothing is published. So does a range that passes a feed's unknown end;
`--last` only warns, unless acknowledged segments may be missing. In all inventories, a revoked pole counts until the silent ones have been seen again.

**Tests.** `tests/cases/history/cut_omits_segments_of_silent_poles.py`, `AbsenceTest.RevokingOneOfThreeSilentPolesDoesNotCompleteTheList`.
