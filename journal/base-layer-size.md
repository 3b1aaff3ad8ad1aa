# The base layer's size, for each segment

Most of a crowd plays only the base layer, which was 180p. [layer-efficiency.md](layer-efficiency.md) found 2.3 dB in a 360p base and
dropped it, because dense footage then exceeded the base rate at the highest quantizer.

## Fixed sizes

From a throwaway program around the feed encoder. PSNR in dB at one layer, and the mean quantizer (63 is the highest), with a base whose sides are
a half, three quarters or all of layer 1's. *Strobe* is nine tiled copies of `city`, rotating under a strobe; *noise* is `cockatoo` with temporal noise.

| clip | 1/2 | 3/4 | 1 | largest segment at 1, kbps (252 is nominal) |
| --- | --- | --- | --- | --- |
| Megamind | 37.11 (10) | 39.71 (17) | 41.34 (25) | 258 |
| phone | 41.39 (13) | 43.30 (21) | 43.63 (27) | 254 |
| box | 35.68 (25) | 35.84 (34) | 38.72 (40) | 259 |
| cup | 42.36 (15) | 41.58 (25) | 45.85 (31) | 264 |
| cockatoo | 39.99 (25) | 40.45 (34) | 40.31 (40) | 264 |
| city | 26.79 (41) | 26.89 (51) | 28.11 (58) | 316 |
| noise | 20.91 (36) | 20.90 (45) | 20.70 (58) | 384 |
| strobe | 19.88 (60) | 20.65 (62) | 21.57 (62) | 648 |

I expected an intermediate size to win on busy footage, and a search over sizes to be needed. Three quarters won once, by 0.14 dB, and was worse than a half on
`cup`; I suspect libvpx's scaler at that ratio, and did not check. The full size wins until its quantizer saturates. So there are two sizes, and the rate alone decides.

## The rule

- After each frame the rate model predicts the segment's size if every remaining frame gets the highest quantizer. If that exceeds the nominal size by 3% (at the first
  frame) to 12% (at the last), the segment is encoded again with the reduced base. A rule that looked only at the previous segment would miss a strobe that starts in mid-segment.
- A feed starts a segment reduced after a mean quantizer above 60, and returns below 39, so lasting dense footage causes one restart and not one for each segment.
  A clip always tries the full size, because its segments must be independent of each other.
- A reduced base can still overshoot when dense footage starts in a segment's last frames: 314 kbps in a clip, as with the old encoder. A feed's next segment repays that. A clip
  now encodes such a segment once more with the excess reserved.

Changing the size on an inter frame would avoid the restart. VP9 allows it, but I could not test hardware decoders, and a size change at a key frame is what players already handle.

## A heap overflow in libvpx

With four layers of one size, 64x64 noise crashed `publish` in 5 of 12 runs. Valgrind showed libvpx 1.12 writing past its output buffer, which holds two raw pictures: it starts a layer
whenever one is free, and noise at quantizer 1 takes more. The old ladder could do the same, and did not on this input. A quantizer floor would cost the top layers of easy footage, and one
that depends on the picture would be no guarantee, so `Vp9Encoder` makes libvpx allocate twice the buffer.

## Result

`bench/layer_quality.py`, means of the eight clips, single runs on a shared host. The limits were set from the table above, so these clips are not unseen.

| | 1 layer | 2 | 3 | 4 | largest base segment, kbps | cores |
| --- | --- | --- | --- | --- | --- | --- |
| clips, before | 35.20 | 39.96 | 45.63 | 48.24 | 262 | 1.55 |
| clips, after | 38.09 | 40.13 | 45.69 | 48.25 | 265 | 1.72 |
| feeds, before | 35.19 | 39.75 | 45.52 | 48.10 | 264 | 1.13 |
| feeds, after | 37.86 | 39.90 | 45.57 | 48.11 | 266 | 1.21 |

The largest loss on one clip is 0.07 dB (`cockatoo` as a feed, at three and four layers). The two 720p camera clips gain least at one layer: 0.3 and 2.3 dB. As a feed `city` stays reduced and gains
nothing. On *strobe* and *noise* no base segment exceeds 261 kbps.

`--renditions` gives 255, 465, 1,160 and 2,429 kbps, from 186, 451, 1,149 and 2,428. On five of the eight clips no single-layer encoding by libvpx matches the base layer with fewer bits.

## What it costs

A decoder handles four times the pixels at one layer, and 1.6 times at two. On the screen recording and `vtest`, layer 1 now adds almost nothing, since 360p limits both layers. A 720p layer 1 would fix that, but the WebAssembly decoder plays two layers.
