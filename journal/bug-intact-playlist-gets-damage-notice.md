# An intact HLS recording got a notice of damage

A model that tested the publishing fixes found it, with a playlist from `ffmpeg -f segment`.

**Cause.** A regression from [the notice of short damage](bug-short-damage-without-notice.md). Each segment restarts the continuity counters, so the demuxer flags the packets that it holds.

**Fix.** In HLS a flag counts only on a picture that no key frame follows within two pictures, since a segment begins with a key frame.

**Cost.** In HLS, a loss of sound alone, or in the two pictures before a key frame, has a notice only if the decoder finds it or it leaves a long gap.

**Test.** `tests/cases/publishing/intact_playlist_gets_damage_notice.py`, which failed before the fix.
