# Video with a palette got wrong colours

A model that tested the clients at 1cc9473 saw it, with PNG in MOV: RGB 192, 64, 31 became 203, 73, 28.

**Cause.** libswscale converts a palette with the BT.601 matrix, whichever is asked for.

**Fix.** Such a picture becomes RGB first.

**Cost.** One more conversion of such pictures, not measured.

**Test.** `tests/cases/publishing/palette_video_has_wrong_colours.py`, which failed before the fix.
