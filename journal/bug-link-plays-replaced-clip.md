# A link to a republished clip played the replaced version

A model that tested the clients at 1cce79a found it. The page had part of the old version, its link dropped for 2 s, and the name was not among the
12 replays of its catalogue.

**Cause.** A page that had opened a stored version subscribed to that version, and never asked what the name means.

**Fix.** Until a pole has confirmed the stored version, the page subscribes to the name in its link. If a segment, an end, an error or the catalogue
names another version, it opens that one from its start.

**Test.** `tests/cases/gateway/link_plays_replaced_clip.py`.
