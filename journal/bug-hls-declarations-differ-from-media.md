# HLS declared what its media did not deliver

`tests/e2e/test_hls_conformance.py` has a test for each section but the last; all failed before.

## A gap in the timestamps after a restart

A version that ended after 8.2 s was followed by one that began at 10 s, with no `EXT-X-DISCONTINUITY`.

| option | outcome |
| --- | --- |
| mark the discontinuity | VLC 3 [stops at it](bug-vlc-playlist-differs-after-backlog.md) |
| shift the next version by the exact duration | every pole would need every earlier version's final revision. A short segment can also be listed before that revision arrives, and its `EXTINF` then changed from 2 to 0.2 |
| pad the short segment (chosen) | needs no state. The last picture lasts longer, and silent Opus packets fill the sound |

Every feed segment of a live playlist has `pad=1`, since an entry must not change once the segment proves to be the last. A recording's playlist and a URL without the parameter keep the exact duration.
A whole segment has one body for both forms. The cost is up to 2 s of still picture at the end of a live playlist.

## FFmpeg wrote 360p from a 720p stream

FFmpeg scales its output to the first picture, and a start got the base layer alone from a pole with no copy. Its first segment, and the first after a seek, now waits up to 4 s for all layers.
Other players keep the quick start. The player's previous request identifies a start: another viewer's prefetch can hide one, and FFmpeg may fetch `init.mp4` again at any reload.
A path that cannot carry all layers in that time still gives a smaller output; `ridgecast get` is the tool for recordings.

## `BANDWIDTH`

It was the nominal rate, which RFC 8216 calls `AVERAGE-BANDWIDTH`. Segments of noise had 309 to 312 kbit/s with one layer and 3,007 to 3,042 with four, against 300 and 3,000.
The mean now includes 12 kbit/s of container. The peak is 1.5 times the mean, derived and not measured: a key frame can take 40% of a segment, so a last segment of 1 s reaches 1.4 times the nominal rate.

## Compression

Section 6.2.1 asks for gzip if the client accepts it. Playlists over 1 kB now use zlib's fastest level.

## `Opus`

RFC 6381 names a codec by its sample entry, and Safari accepts only that spelling in MP4. Chromium 156 and Firefox 153 accept both. WebKitGTK accepts only `opus`, so a player there must map the name.
