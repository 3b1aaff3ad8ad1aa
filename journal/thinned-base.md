# A thinned base layer

## Problem

Once base layers filled an access radio, at about 212 pages, a pole could only refuse viewers. A prototype that simply lowered the base rate to 200 kbps suggested 1.4 to 1.9 times the audience, but had no encoder.
The subset must be decodable, signed, selectable with no codec, and invisible to released nodes.

## Format

| option | verdict |
| --- | --- |
| A fifth layer below the base | released nodes reject five layers, and "base layer" would change its meaning in custody and in the promises |
| A second payload version that puts the kept frames first | a pole that rolled back could not play what it had stored meanwhile |
| A flag in `media_parameters` | released code rejects further bytes, and stored records have any value in the reserved number |
| The thinned rate in the stream record | known before the first fetch, but cuts, restores and the control protocol would all have to copy it |
| `show_existing_frame` in place of each dropped frame | keeps 60 samples, but relies on a rare feature of decoders; not tried |
| **The payload is unchanged, and the manifest's base Layer has two more fields** | chosen |

Released code rejects an unknown element beside the Layers, but skips one with an even type inside a Layer. With three poles rolled back to 4759d74b, each returned a new clip's
published digests, and its `get` wrote an MP4 file. One limit remains: a publisher's node that rolls back in mid-feed, and then has to sign a lost segment again, omits the two fields.

Odd base frames refresh only reference buffer 4, which layer 1 reads. The refresh mask is the second byte of such a frame, so the publisher's node recognises a thinnable
payload by itself, and older video needs no flag. A thinned fragment has no manifest, so no page can offer it as a copy. A released page would store it, so pages ask for thinning with `accepts_thinned`.
Chromium, Firefox, WebKitGTK and the WebAssembly decoder play it. Only the first two and the last have a test, and no hardware decoder was tried.

## What it costs the unthinned picture

The clips and the PSNR of `bench/layer_quality.py`, encoded as clips by a throwaway program that could also write the thinned layer. Means of eight clips; rates are video only, and 152 kbps is 200 with sound.

| encoder | thinned kbps | base kbps | 1 layer, dB | 2 | 3 | 4 |
| --- | --- | --- | --- | --- | --- | --- |
| before | | 254 | 38.09 | 40.14 | 45.69 | 48.25 |
| kept frames at 152 kbps, odd frames at their quantizer | 155 | 224 | 37.22 | 40.01 | 45.65 | 48.25 |
| the same, with odd frames up to 6 steps finer | 155 | 258 | 37.31 | | | |
| the same, with a key frame of up to 55% of the bytes, not 40% | 155 | 225 | 37.17 | | | |
| kept frames at 182 kbps (230 with sound) | 185 | 250 | 37.65 | | | |
| **row 2, with the rate control's horizon halved like its frame count** | 153 | 222 | 37.16 | 40.01 | 45.65 | 48.25 |

By clip, one layer loses 2.1 dB (`cockatoo`), 1.3 (`cup`), 1.2 (`Megamind`), 1.0 (`box`, `city`), 0.6 (phone), 0.3 (`vtest`) and 0.04 (screen recording). The largest thinned segment had 163 kbps.
In stills of frames 157 and 158 of `cockatoo`, `city` and `cup`, the bird's feathers are a little softer than before. I saw no difference in the other two, and none in sharpness between an odd and an even frame.

I expected the odd frames to need their 100 kbps. Nothing in the base is predicted from them, so 34 kbps more bought 0.09 dB. They now take about 70, and the real base layer is 10% below its nominal rate.
Seeded video keeps the full 300 kbps. A thinned rate of 230 would halve the loss, and give up almost half of the saving; good sessions come before the picture, so it stays 200.

## Policy

Admission counts each viewer at its thinned cost, which the pole learns from the viewer's latest manifest. Moves follow the load with whole base layers, so they come before thinning.

**When to begin.** main-stage x 1.35, seed 1, before the phones' contention window changed:

| thinning begins at a load of | good sessions | `thinned_ratio` |
| --- | --- | --- |
| 0.8 | 0.946 | 0.44 |
| **0.9** | 0.990 | 0.22 |
| 0.9, or below 0.6 s of slack instead of 0 | the same run | |
| 1.0, or below 0.5 s of slack | 0.963 | 0.11 |

These are single runs, and I did not find why 0.8 was worse. A rule on slack alone would begin too late: at 0.9, slack almost never fell that low, although viewers stalled.

**A thinned segment saves a quarter of the airtime, not a third.** Goodput fell from about 63 to 56 Mbit/s on a pole that thinned everyone, after admission had already filled it. One pole with 400 pages:

| fixed share of a segment's airtime | good sessions, seeds 1 to 3 | admitted ratio |
| --- | --- | --- |
| no thinning | 0.46 (seed 1) | 0.87 |
| 0 | 0.52 (seed 1) | 0.69 |
| 0.15 | 0.65, 0.71, 0.66 | 0.92, 1.00, 0.89 |
| **0.25**, as measured | 0.66, 0.71, 0.69 | 0.93, 1.00, 1.00 |
| 0.35 | 0.70, 0.69, 0.69 | 1.00, 1.00, 1.00; but it refused some of 270 pages |

With 270 pages, good sessions rose from 0.78 to 1.00. On a real gateway behind a link of 10 Mbit/s, which carries 32 whole base layers, 44 or 45 pages played in five runs.

**A neighbour is full only by its thinned load.** Otherwise no phone is sent to a pole that thins. This alone took main-stage x 1.8 from 0.78 to 0.80, in runs that also differ by overhearing.

**A wave of starts.** 270 pages that start within 2 s at each of two poles, seeds 1 to 3:

| rule | good sessions | admitted ratio |
| --- | --- | --- |
| no thinning (seed 1, a slightly earlier commit) | 0.66 | 0.997 |
| thinning by the current load | 0.96, 0.92, 0.97 | 0.96, 0.93, 0.97 |
| by the load with the pages that are about to start | 0.99, 0.96, 1.00 | 0.99, 0.96, 1.00 |
| the refill reserve applies, as it did without thinning | 0.87, 0.86, 0.87 | 0.99, 0.99, 1.00 |
| newcomers count everyone as whole while slack is low | 0.76, 0.74, 0.76 | 1.00, 0.98, 1.00 |
| **the forecast, and the reserve only during a wave** | 0.87, 0.87, 0.87 | 0.99, 0.99, 1.00 |

The forecast alone has more good sessions, but freezes viewers who were let in. Those whom the reserve refuses start a few seconds later.

## Result

One run each on seed 11, with overhearing and the phones' new contention window, and with no custody audit:

| scenario | good sessions | admitted ratio | `thinned_ratio` | kbps |
| --- | --- | --- | --- | --- |
| festival-full x 1.35 | 0.9991 | 0.9994 | 0.093 | 652 |
| festival-full x 1.8 | 0.9676 | 0.9943 | 0.175 | 563 |

The target for `thinned_ratio` at x 1.35 is 0.02. settled-crowd, flash-crowd and x 3 were not run, and the PSNR of feeds was not measured again.

## What stands in the way

On main-stage x 1.8, the four central poles had 370 to 450 phones each, the next ring 200 to 290 and the third about 100, against a thinned capacity of about 285. Two fifths of the stalled sessions had not changed
poles: theirs was filled to `roaming_load`. The rest stalled within 7 s of a move. Further gains need steering over more rings and room for roaming viewers, not a lower rate.
