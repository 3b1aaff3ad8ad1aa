# Announcements were clipped, and out of order

A model that tested the pages in Chromium at 82b5ee6 found it. A text of 413 characters lost its last lines with no hint. Of nine sent in quick succession, the newest was sixth and the third was dropped.

**Cause.** The box was limited to the video's height. The order was by `issued_at`, in whole seconds, and then by the random identifier.

**Fix.** The player grows with the text, up to 60% of the window, and a More button shows while any is out of sight. `safety announce` raises its time to a second after that of each
announcement in force, which also orders those from two computers with different clocks. The record's format is unchanged; a listed time can be some seconds ahead.

**Test.** `test_a_new_announcement_is_in_view_and_hidden_text_is_evident` in `tests/e2e/test_player_controls.py`.
