# An intact playlist whose timestamps restart was refused as truncated

A model that tested the clients at 1cc9473 found it, with `ffmpeg -hls_flags append_list`.

**Cause.** A playlist declares the sum of its segments, and the check compared that with the highest timestamp.

**Fix.** The check takes the last picture's end, and adds the steps by which the timestamps restarted.

**Cost.** Sound that outlasts the pictures does not count in such a playlist.

**Regression.** The first fix added the steps to the highest timestamp of any part, which hid the loss of a shorter last part (`restarted_playlist_hides_empty_last_segment.py`).

**Test.** `tests/cases/publishing/playlist_with_discontinuity_is_refused.py`, which failed before the fix.
