# A page labelled old video LIVE

A model that tested the pages in Chromium at 82b5ee6 found it. It took a seek to the live end during a pause.

**Cause.** That seek set the page to follow the feed, and only the start of a pause cleared it.

**Fix.** A paused page gets the newest position, but does not follow.

**Test.** `tests/cases/gateway/paused_page_shows_old_video_as_live.py`.
