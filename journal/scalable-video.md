# Scalable video: format and encoder

## What the sources say

I read the VP9 uncompressed-header and superframe syntax in FFmpeg's `cbs_vp9_syntax_template.c`
and the SVC structures in libvpx's `vp8cx.h`; I did not have the specification's own text.

- `intra_only` exists only when `show_frame` is 0, so hiding an inter frame inserts a bit. Whether
  that adds a byte depends on the header's exact length, so the whole header must be parsed.
- The length of `tile_info` depends on the frame width, which an inter frame can inherit from a
  reference buffer. The parser therefore tracks the widths of the eight buffers through a segment.
- Sizes in a superframe index are little-endian, unlike everything else.

## Decisions

**Rewrite headers in the gateway.** Storing a hidden and a shown header for each frame would avoid
the parser, at about 10 bytes a frame on the air. The parser is 130 lines and needs no codec.
FFmpeg's decoder and libvpx give identical pixels for all four prefixes.

**No timestamps in a payload.** With fixed rates, a time is an integer function of the segment
index, so a cut can renumber segments and nothing can drift.

**No Opus pre-skip.** A pre-skip needs an edit list, and would be wrong for a cut. The encoder drops
its first 312 input samples (6.5 ms) instead.

**A thumbnail is the base key frame** in a one-frame MP4. A JPEG in the base layer would cost every
viewer airtime.

## Speed setting

[layer-efficiency.md](layer-efficiency.md) replaced this choice, the ladder and the rate control.

PSNR in dB at 720p for 1 to 4 layers, and CPU seconds, for 8 s at 30 fps. *Bird* is `cockatoo.mp4`
from python3-imageio; *phone* is the 1080p clip from forensics-samples-files, looped.

| `cpu-used` | bird | CPU | phone | CPU |
| --- | --- | --- | --- | --- |
| 5 | 38.6 42.3 44.0 46.8 | 25.3 | 39.3 42.0 42.4 44.1 | 17.7 |
| 7 | 38.4 42.0 43.8 46.6 | 12.8 | 39.2 41.8 42.4 44.2 | 10.5 |
| **8** | 38.4 41.9 43.6 46.5 | 11.1 | 40.7 44.8 45.6 47.9 | 9.8 |
| 9 | 38.2 41.4 43.2 45.9 | 9.6 | 40.4 44.6 45.4 47.9 | 8.8 |
| 9, `light` | 38.3 40.1 43.3 44.7 | 6.2 | 40.6 41.6 45.5 46.2 | 6.8 |

I expected 7 to be the best real-time setting. On the phone clip, speeds 5 to 7 use only three
quarters of the target rate and lose 3.7 dB to speed 8. I did not find the cause inside libvpx.
Cyclic-refresh quantisation moved PSNR by -0.2 to +0.3 dB, so it stays off.

## Parallel segments

A clip gives each segment a fresh single-threaded encoder. The bytes then do not depend on the core
count, which lets `publish` recognise a clip that it has already published. With the usual
initial buffer of 500 ms under an optimal level of 600 ms, each fresh encoder spent 4% of its rate
on refilling and lost 0.5 dB at the top layer to one continuous encoder. Starting at 600 ms leaves
0.2 dB.

A live feed first had one encoder with four threads. That failed with eight cameras on a saturated
host: libvpx's threads wait for each other in every layer of every frame, and the feeds ran at half
of real time. Seconds to finish an 8 s live source, run side by side with about 45 runnable threads
on 32 cores:

| encoders x threads | three runs |
| --- | --- |
| 1 x 4 | 11.7 11.9 11.8 |
| 1 x 2 | 11.3 12.0 12.6 |
| 4 x 1 | 9.2 9.1 9.6 |
| 4 x 2 | 9.0 9.6 9.9 |

A feed now rotates over three encoders with two threads each. One thread would not do: a segment
takes about 2.8 s of CPU, so it would always be late. With free cores the source ends in 8.2 s.

On an idle host the designs are equal: with eight cameras (`bench/live_cameras.py`, three alternating
runs each) the latest segment was 0.17 to 0.21 s late with either, for 453 to 479 s of CPU before and
436 to 452 s after. Rotation does not create cores: with 70 to 80 runnable threads, two runs of eight
cameras still fell 7 and 14 s behind.
