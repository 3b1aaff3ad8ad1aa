# A tap on a republished clip played the replaced version

A model that tested the gateway at 82b5ee6 found it. It took a gap of 2 s in the link.

**Cause.** After 1.5 s the page opened the last version that it had saved, whatever the catalogue said.

**Fix.** It opens a saved clip only if the catalogue or the tapped card names no other version.

**Test.** `tests/cases/gateway/page_plays_replaced_clip.py`.
