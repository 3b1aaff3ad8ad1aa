# Planning channels and poles for a crowd

## The problem

In GB the default plan left 4 access channels, and festival-full had 0.77 good sessions. The poles that `simulate` suggested made it worse, because
nothing had simulated them. Now a fluid model proposes plans, and the simulator judges each one.

"The stage" is 33 surveyed poles with browsers within 80 m of the camera. "The festival" is festival-full, cut to 70 s and without idle phones.
Unless stated, figures are good sessions on seed 1, before "Leave idle time for phones' backoffs and for hidden poles".

## Widths, at 5 GHz alone

| backbone | access | the stage, 1,000 | the festival |
| --- | --- | --- | --- |
| 80 MHz | 3 x 40, 7 x 20 MHz | 0.528, 0.970 | 0.926 at 20 MHz |
| 40 MHz | 4 x 40, 9 x 20 MHz | 0.842, 0.987 | 0.903 |
| 20 MHz | 5 x 40, 10 x 20 MHz | 0.933, 0.989 | 0.091 |

The total rate does not predict the result, and eight feeds need the wide backbone that one feed does not. So the widths are simulated, not estimated.

## Coupling and 2.4 GHz

Poles beyond the interference range still collide at each other's phones. The model fades that coupling out over a multiple of the range. With 1,500 browsers
and a 40 MHz backbone, 0.5 ranges gave 0.842, 1.2 gave 0.981 and 2.0 gave 0.988. Over three seeds, 1.2, 1.6 and 2.0 were within noise, so it is 1.6.

I expected a fifth more capacity from three 2.4 GHz channels. At twice the interference range they took the festival only from 0.926 to between 0.930 and 0.943.

The stage stayed near 0.98 with 1,000 or 1,500 browsers and any RTS threshold. That was not the plan: most bad sessions stalled on their second segment.
The last hop's later changes raised it to 0.996.

## More poles: 0.99 on the festival was missed

| design | added poles | the festival (0.930 to 0.943 with none) |
| --- | --- | --- |
| the model's best poles, all at once | 22, 26 | 0.856, 0.881 |
| fill the largest gaps at the main stage | 6, 12, 40 | 0.944, 0.940, 0.503 |
| a ring at the edge of that crowd | 12 | 0.960 |
| the model's best poles, doubling while it helps (chosen) | 5, 10 | 0.966, 0.941 |

The main stage has about 2,500 viewers within 100 m. A 72 Mbit/s channel carries about 100, so they need 25 cells that do not interfere. If a 5 GHz channel fits
three times into that circle and a 2.4 GHz channel once or twice, there are 24 to 27: an estimate with no room for uneven cells. Poles at the edge help because
they stretch the reuse distance. Poles in the middle add no spectrum, and each one needs its own copy of the feeds: with 40, 2,968 sessions failed although
their access channel had room. Moving poles and a lower access power for small cells were not tried.

The cut misled me. With the last hop's changes, the planner reported 0.928, and 0.971 with 5 more poles. The whole 120 s with idle phones gave 0.867 to 0.873
and 0.918 to 0.922 on seeds 411 to 413, so 0.92 on the site's own poles is missed too. I did not separate the duration's effect from the idle phones'.

## The poles were the limit, not the channels

The estimate above was wrong about the cause. On the whole festival (0.874, seed 11), 2,156 of 2,292 bad sessions were the main stage's and 30 had room on their
access channel, so the backbone was innocent. The twelve poles within 82 m of the stage each had a channel to themselves for 135 m or more, and still held
130 to 279 viewers where 72 Mbit/s carries about 122. The poles beyond 110 m were idle, because few viewers can reach them.

The roofline is a maximum flow from the 2,828 viewers within 200 m to the poles in their range, with no interference at all. At 122 viewers a pole, 436 have no
place: 0.956 of the festival's viewers with a perfect assignment, whatever the number of 20 MHz channels. At 210 a pole (40 MHz) all fit. So the site's own poles
need wide channels, and only added poles can use narrow ones.

Three changes followed.

- A plan can have 40 MHz at 5 GHz beside 20 MHz at 2.4 GHz. The four central poles hear everyone, so they lose nothing by the longer range of 2.4 GHz,
  and the eight around them share four wide channels in opposite pairs.
- The backbone moves to 132-144, since only poles need channel 144. That frees an eighth access channel, or a fourth wide one. 2.4 GHz has 1, 5, 9 and 13.
- The model steered far better than the poles do. A logit choice between poles, `exp(-distance / 8 m - 5 * utilization)`, fits the simulated viewers of 29 poles
  with an error of 6.5 (RMS). Channels and the added poles' positions are now annealed against that model; before, each pole was placed greedily and never moved again.

These are the 55 poles around the main stage, with eight feeds and 2,701 viewers for 120 s, on seed 11. The backbone has 80 MHz unless stated.

| access channels | added poles | coupling fades over (ranges) | good sessions |
| --- | --- | --- | --- |
| 7 x 20 MHz + 3 at 2.4 GHz, as before | 0 | 1.6 | 0.343 |
| 3 x 40 MHz + 3 | 0 | 1.6 | 0.317 |
| 4 x 40 MHz + 3 | 0 | 1.6 | 0.739 |
| 4 x 40 MHz + 4 | 0 | 1.6, 1.0 | 0.761, 0.790 |
| 5 x 40 MHz + 4, backbone of 40 MHz | 0 | 1.6 | 0.877 |
| 4 x 40 MHz + 4 | 6 | 1.0 | 0.931 |
| 7 x 20 MHz + 3 | 16 | 1.0 | 0.979 |
| 8 x 20 MHz + 4 | 12 | 0.7, 1.0, 1.3, 1.6 | 0.979, 0.995, 0.995, 0.931 |
| 8 x 20 MHz + 4 | 20 | 1.0 | 0.806 |
| 10 x 20 MHz + 4, backbone of 40 MHz | 12 | 1.6 | 0.989 |
| 8 x 20 MHz + 4, every pole free to move | 6 | 1.6 | 0.881 |

The fade is now 1.15 ranges. The best width changes with the number of poles, so each step searches both. The model rated the plan with 20 poles above those
with 12, which is why every suggestion is still simulated. Moving surveyed poles was dropped: the search moved all 55, the model rated that best, and the
simulation was worse than with 12 added poles and the same fade (0.927).

On the whole festival with idle phones, on seed 11, the site's own poles with 4 x 40 MHz + 4 had 0.973, and 16 or 24 more poles with 8 x 20 MHz + 4 had 0.996.
Idle phones matter little: without them, seed 1 of the old plan had 0.879. So it was the cut to 70 s that had misled me.

Skipping every plan that the model rates 20% worse took the stage of 33 poles down to a 20 MHz backbone, because wide access channels had 0.982 there and the
narrow ones (0.996) were never tried. Only plans that the model finds overloaded are skipped now.

Two whole runs of the planner then suggested nothing useful, and each showed a defect. With the festival's 120 s it chose a 40 MHz backbone (0.985, against 0.957
at 80 MHz, 0.228 at 20 MHz and 0.955 with two radios of 40 MHz), and the first added poles that it simulated were 32, with 0.966. The model's threshold for a plan that
fits was too strict, and added poles now also try the widest backbone. The second run went to 28 poles on wide channels, because its narrow candidate had kept
the seven channels that suffice for the surveyed poles. Added poles now always get the extended spectrum.

With both fixes, `--backbone-width 80` and a cut to 70 s, it suggested 12 poles. Over the whole 120 s that plan has 0.996 on each of seeds 421 to 423, and the
site's own poles on the 40 MHz backbone have 0.967, 0.987 and 0.982. A whole run with no width given was not repeated after the fixes.
