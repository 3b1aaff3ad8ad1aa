# A correction to an announcement arrived out of sight

A model that tested the pages in Chromium at 82b5ee6 found it. With the red box scrolled to its end, a new text changed nothing on the screen.

**Cause.** It was inserted above the scroll position, which the browser keeps.

**Fix.** The box scrolls to the first announcement that it has not shown before.

**Test.** `test_a_new_announcement_is_in_view_and_hidden_text_is_evident` in `tests/e2e/test_player_controls.py`.
