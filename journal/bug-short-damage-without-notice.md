# Short damage was published with no notice

A model that tested the clients at f03c3d0 found it. 3 kB of zeros in FLV or MPEG-TS cost up to 1.1 s of pictures.

**Cause.** Skipped data showed only as a timestamp gap of over 0.5 s, and pictures whose references are missing carry no error flag.

**Fix.** A recording gets a notice if its demuxer logs an error or flags a packet, if a transport packet lacks its sync byte, or if an AVI file has fewer pictures than its index.
The sync byte is needed because a loss of 16 packets leaves the continuity counter right. A Y4M input that ends inside a frame is now refused.

**Limit.** Damage inside one frame's data has a notice only if the decoder finds it.

**Cost.** Joined MPEG-TS files can get the notice too, since their counters jump.

**Test.** `tests/cases/publishing/short_damage_is_published_without_notice.py`, which failed before the fix.
