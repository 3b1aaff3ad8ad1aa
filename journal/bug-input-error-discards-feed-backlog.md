# An input error discarded a feed's backlog

A model that tested the clients at 1cc9473 found it. A looped file was renamed while the daemon was down, and 18 s of 20 s were lost.

**Cause.** The error left `publish` at once. The encoder dropped the pictures that it held, and nothing waited for the daemon or for custody.

**Fix.** For a feed, an error of the input ends the stream as the end of the input does. `publish` prints it, waits for custody, and then exits with its status.

**Cost.** The command exits later. A second signal still leaves at once.

**Test.** `tests/cases/publishing/input_error_discards_feed_backlog.py`, which failed before the fix.
