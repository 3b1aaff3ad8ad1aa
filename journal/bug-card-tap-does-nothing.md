# A tap on the card of the open name did nothing

A model that tested the pages in Chromium at 82b5ee6 found it. A replaced clip went on showing the old video, and a restored one "withdrawn".

**Cause.** Only a change of the URL fragment started a session.

**Fix.** A tap restarts the session if that has failed or shows another version than the card.

**Test.** `tests/cases/gateway/card_tap_keeps_previous_session.py`.
