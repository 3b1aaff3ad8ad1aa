# One zeroed sector dropped the rest of a fragmented MP4 file

A model that tested the clients at 1cc9473 found it: 3 s of 20 s were published with status 0 and no notice. A file that ended inside a `moof` box was accepted too.

**Cause.** A box of size 0 extends to the end of the file, so the demuxer reported a clean end. Such a file declares no duration.

**Fix.** The boxes after the last packet of a fragmented file must be valid up to its index or a trailer of 4 KiB that is no fragment, or it is refused.
A pipe cannot be read again, so it gets the notice of damage if more bytes followed its last packet than an index of its packets takes.

**Cost.** A fragmented file with no index and over 4 KiB of padding is refused. In a pipe, a loss of under 32 bytes for each packet has no notice.

**Regression.** A file with two video tracks counted as fragmented, so a long trailer got it refused (`two_track_mp4_with_trailer_is_refused.py`).

The same count of pictures missed damage to the first `moof` box (`damaged_first_fragment_header_drops_rest.py`). A file now counts as fragmented if it has an `mvex` box; a pipe still by that count.

A last `free` box of size 0 counted as damage (`unsized_last_box_refuses_fragmented_mp4.py`).

**Tests.** `damaged_fragment_header_drops_rest_of_mp4.py` and `fragmented_mp4_truncated_in_header_is_published.py` in `tests/cases/publishing`, which failed before the fix.
