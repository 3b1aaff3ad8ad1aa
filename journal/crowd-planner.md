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
