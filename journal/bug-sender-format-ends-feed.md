# One sender's colour tags ended a feed

A model that tested publishing at 82b5ee6 found it. BT.2020 constant luminance with PQ gave exit 1.

**Cause.** zscale rejected the frame on the conversion thread, outside the recovery for each sender. That recovery also caught only `Failure`.

**Fix.** A `FilterError` disconnects that sender, and any exception while reading ends only its connection. For a clip it is bad input (exit 2).
That format [is now converted](bug-constant-luminance-hdr-is-refused.md), so the tests use another.

**Tests.** `tests/cases/publishing/sender_colour_tags_end_feed.py`; `test_an_unsupported_colour_format_is_bad_input`.
