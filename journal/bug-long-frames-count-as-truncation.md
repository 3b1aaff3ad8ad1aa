# An intact file with long frames was refused as truncated

A model that tested `publish` found it; 82b5ee6 has it too. A silent FLV, WMV or AVI file at one frame a second "declares 12.0 s but ends after 11.0 s".

**Cause.** Those containers give a packet no duration, or too short a one, and the check allowed 200 ms. H.264 in ASF also has only decoding times.

**Fix.** The last picture lasts as long as the interval before it, and is shown after the decoder's delay. The cost: after a long pause between two
pictures, a cut between frames that loses less than that pause goes unnoticed unless an index or a declared size reveals it.

**Test.** `test_long_frames_are_no_truncation`, `test_a_file_that_lacks_one_long_frame_is_refused`,
`tests/cases/publishing/intact_file_is_refused_as_truncated.py`.
