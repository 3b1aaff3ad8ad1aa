# What layering costs, and how much of it came back

One VP9 layer matched the PSNR of three with 42-66% fewer bits. The third layer refined a 360p
picture that was already limited by its size: on a screen recording its 750 kbps bought 0.01 dB.

## Result

`bench/layer_quality.py`, mean PSNR in dB of eight clips for 1 to 4 layers, single runs. Five of the
clips were used for tuning; `movie-hello`, `box` and `cup` were not, except that their results
prompted the ladder for small pictures.

| | 1 | 2 | 3 | 4 | video kbps at 4 | cores |
| --- | --- | --- | --- | --- | --- | --- |
| clips, before | 34.58 | 37.73 | 40.39 | 46.41 | 2,840 | 0.45 |
| clips, after | 35.20 | 39.96 | 45.63 | 48.24 | 2,922 | 1.08 |
| feeds, before | 34.69 | 37.83 | 40.53 | 46.77 | 2,881 | 0.51 |
| feeds, after | 35.18 | 39.75 | 45.52 | 48.12 | 2,961 | 0.72 |

The mean overstates the gain for a stage camera. At three layers, as clips, the screen recording
gained 20.0 dB, `vtest` 9.9, `Megamind` 5.0, `cup` 2.6, the two 720p camera clips 1.7 and 1.0, and
`city` and `box` 0.9. As feeds the two 720p clips gained 1.3 and 0.6. The one loss was `city` as a feed at
four layers: 0.09 dB, with 5% fewer bits.

## Each change by itself

From a throwaway program around libvpx, on 4 s of the five tuning clips: change of the mean in dB.

| Change | Against | 1 | 2 | 3 | 4 | Kept |
| --- | --- | --- | --- | --- | --- | --- |
| Ladder 180/360/720/720 | the old encoder | 0 | 0 | +3.25 | +0.21 | yes |
| Small pictures: half, full, full, full | that ladder | 0 | +0.53 | +0.03 | -0.02 | yes; only one of the five is small |
| One tile column | that ladder | +0.01 | 0 | +0.06 | -0.01 | yes |
| Own rate control | that ladder | +0.13 | +0.08 | -0.11 | +0.01 | yes; 5% fewer bits at three layers |
| Speeds 5/7/7/8, for feeds | own control, speed 8 | +0.10 | +0.10 | +0.23 | +0.07 | yes |
| A trial of 20 pictures, for clips | own control from a cold start | +0.07 | +0.06 | +0.31 | +0.45 | yes |
| A trial of all 60 | a trial of 20 | +0.01 | +0.03 | +0.11 | +0.14 | no; 23% more CPU |
| Speed 5 | a trial of 20, speed 8 | +0.11 | +0.21 | +0.51 | +0.49 | for clips' first three layers; 2.4 times the CPU |
| Speed 3 | the old encoder | +0.31 | +0.39 | +0.56 | +0.63 | no; 17 times the CPU |
| The "good" deadline at speed 5 | the old encoder | +0.17 | +0.15 | +0.38 | +0.29 | no; 7 times the CPU |
| Speed 7 with libvpx's rate control | the old encoder | -0.26 | -0.72 | -0.77 | -1.18 | no |
| A lower quantizer on every fourth frame | own control | +0.04 | -0.02 | -0.08 | -0.03 | no |
| Cyclic refresh | the new ladder | -0.07 | -0.21 | -0.61 | -0.08 | no |
| A 540p third layer | the new feed encoder | 0 | 0 | -3.65 | -0.30 | no |
| Rates 300/300/900/1500 | the new feed encoder | 0 | -0.68 | +0.52 | +0.07 | no |
| Rates 300/600/600/1500 | the new feed encoder | 0 | +0.47 | -0.50 | -0.05 | no |
| Rates 300/450/1000/1250 | the new feed encoder | 0 | 0 | +0.97 | -0.26 | no; 17% more bits at three layers |
| A 360p base | the new feed encoder | +2.34 | +0.09 | +0.03 | -0.02 | no; see below |

Without error resilience, every prefix of the layers failed to decode. libvpx's VBR mode ignored the
layers' rates (19 Mbit/s). A third, older reference frame changed nothing.

**Rate control was the obstacle to slower speeds.** I expected a quantizer hierarchy to be its main
gain, and that gave nothing. But libvpx's control made speeds 5 to 7 worse than 8, lost 0.9 dB at four
layers from a cold start, and let the new third layer overshoot by 53% on a 10 fps source, whose
pictures repeat. `RateController` holds the quantizer steady and fits the segment, not the frame.

**A 360p base is the largest gain left, and was rejected** until [base-layer-size.md](base-layer-size.md). It held its rate on every real clip, and
would give VLC 360p. On dense, rotating footage under a strobe it reached the highest quantizer at 399
kbps instead of 252, where a 180p base stayed at 252. A stage looks like that, and the network's
promises rest on the base rate.

**What the new encoder loses.** On that same synthetic footage the 720p third layer is at the
highest quantizer, and two to four layers are 0.3, 1.1 and 1.2 dB worse than before. With three hard
cuts in 4 s, two layers lose 0.7 dB. Full-range noise at 720p takes 9.9 Mbit/s instead of 5.9, though
the first two layers keep their rates. A decoder handles 2.3 times the pixels at three layers and 1.5
times at four.

**Eight cameras** (`bench/live_cameras.py`) kept up in three runs that started with 10 to 12 idle
cores: all 120 segments, at most 0.36, 1.52 and 0.11 s late. On a saturated host they fell 11 and 25 s
behind, and a run of the old encoder just before the first of those fell 1.1 s behind. Two tile columns,
one thread, or speeds 7/7/8/8 changed a feed's CPU time by under 10%.

## The baseline's renditions

`--renditions` gives single-layer VP9 its best of four picture sizes for each quality. As the geometric
mean of the eight clips, it matches the feeds' layers at 186, 451, 1,149 and 2,428 kbps with audio.
The two 720p camera clips alone give 268, 698, 1,345 and 2,948; the default is the mean of all eight,
which favours the baseline. The reference uses libvpx's rate control, which does not.
