# A cut-off pole sent `end` in the middle of a replaced feed

It was a stated limit at 82b5ee6. A model that checked histories reproduced it.

**Cause.** The pole took 8 s without a segment for the end.

**Fix.** It then takes an inventory, and sends `end` only if that is complete and has no later segment. Otherwise the page waits, and the pole asks
again every 15 s.

**Test.** `tests/cases/history/known_k12_false_end_on_cut_off_pole.py`, `tests/cases/history/false_end_of_dead_cameras_feed.py`.
