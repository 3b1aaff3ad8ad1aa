# What limits the audience, and the picture of a large site

**Problem.** Five targets had never been measured on the code with overhearing, thinning and the adaptive delay. Seed 1 at db3282f8:

| | measured | target |
| --- | --- | --- |
| settled-crowd | 0.9992 good, `thinned_ratio` 0.045 | 0.99, at most 0.15 |
| festival-full x 1.35 | 0.9984 good, `thinned_ratio` **0.039** | 0.99, at most 0.02 |
| festival-full x 1.8 | 0.9905 good | 0.99 |
| festival-full x 3 | **0.985** among the admitted; 49,600 good sessions against 32,500 at x 1.8 | 0.99; no fewer |
| narrow-channels | **0.907** among the admitted, 0.817 good | 0.97, 0.55 |
| festival-large | 0.9994 good, **395 kbps, 6.4 s** | 0.99, 520, 5.5 |

At 0b553110, on the unused seeds 10001 to 10003, x 1.8 **misses its target** with 0.988, 0.986 and 0.989. x 3 has 0.983, 0.980 and 0.986 among the admitted, and festival-large 0.995 to 0.997 good sessions at 352 to 364 kbps and 5.9 to 6.0 s.
Commit and seeds both differ from the table's, and I did not separate their effects.

None of the attempts below is in the product. Commit 3228ff8c has them behind environment variables, with the script of the price experiment; 63a763c1 has the EDCA variants, and 6fae7dc6 the later thinning.
All figures are single runs of the code before the delay of long paths was removed.

## 18,000 viewers: the central radios are full

Of the 313 bad sessions at x 1.8, 222 were refused at their start, nearly all after 70 s at the four poles in front of the main stage. Those then have 366 to 396 phones, and a pole carries about 300 thinned viewers.
The load estimate is right: on main-stage x 1.8, a pole at 1.04 lost 1.5 s of slack in a minute. The next ring was at 0.88 to 0.99, so the room is two rings away, and half of the phones ignore requests.

| main-stage x 1.8, seed 1 | good | refused | shed | stalled |
| --- | --- | --- | --- | --- |
| the product | 0.977 | 71 | 22 | 45 |
| a neighbour is full from 0.97, not 0.92 | 0.979 | 60 | 17 | 51 |
| an overloaded pole names any neighbour below 1 | 0.974 | 85 | 16 | 59 |
| disassociations from a load of 0.6, not 0.8 | 0.974 | 98 | 8 | 52 |
| repeated disassociations wherever the pole thins | 0.975 | 97 | 11 | 48 |
| that, and a returning phone is turned away at once | 0.964 | 138 | 26 | 57 |
| playing phones are turned away only above 1.1, and roam in up to 1.3 | 0.966 | 144 | 29 | 38 |
| sessions start up to 1.04 | 0.974 | 37 | 58 | 63 |

I expected the phones that return after 60 s to be the cause, and sending them back made it worse. Admitting more only turns refusals into freezes. Seeds 2 and 3 have 0.970 and 0.973, so **the whole festival's 0.9905 has no margin.**

The radio has nothing left either. One pole with 290 viewers, nearly all thinned, measures a capacity of 232 whole base layers (means of six seeds):

| change | capacity |
| --- | --- |
| phones' CWmin 127; 255 | 233; 231 |
| phones' CWmax 63 | 222 |
| both video queues' CWmax 7; 31; 63 | 229; 228; 225 |
| windows that sum to 1.6, not 1.3 | 234 |
| a best-effort window of 0.1; 0.5 | 231; 225 |
| best effort at 1/7/1023 | 236 |

## 13,500 viewers with no thinning

main-stage x 1.35 for 112 s. Each cell has good sessions and `thinned_ratio`. *Stronger requests* have a gain of 10 in place of 4, and are renewed with a probability of 0.25 in place of 0.1.

| design | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| the product: thinning from a load of 0.9 | 0.9945, 0.130 | 0.9963, 0.180 | 0.9971, 0.164 |
| from 0.97 while the slack exceeds 1.5 s | 0.9915, 0.098 | | |
| from 1.0 while it exceeds 2 s | 0.9924, 0.103 | | |
| the second row, stronger requests, and neighbours full from 0.97 | 0.9950, 0.082 | 0.9965, 0.097 | 0.9962, 0.113 |
| from 0.99, a gain of 20 and a smaller margin | | 0.9948, 0.124 | 0.9967, 0.110 |
| from 0.98 while the slack exceeds 2.2 s, and stronger requests (6fae7dc6) | | 0.9965, 0.131 | |

The best row removes 38%, which would leave the festival at about 0.024. With thinning from 0.98, it also lowered the admitted ratio at x 1.8 from 0.993 and 0.995 to 0.986 and 0.990 (seeds 2 and 3).
The last row kept that ratio (0.994, 0.992) and raised good sessions there from 0.970 and 0.973 to 0.978 and 0.974. But it failed `BrowserAdmissionTest.TheExcessMovesToNeighboringPoles` by one session of 350, which I did not trace, and it misses the target too.
The crowd keeps gathering: after 89 s the central poles have 252 to 285 phones, and room for about 225 whole base layers.

## 30,000 viewers: the station table is full

Of the 717 admitted sessions that stalled at x 3, most belong to phones that had left one pole and found the 512 slots of all others taken. Refused pages hold 40% of those slots, and phones with no slot take each one that becomes free within 0.5 s.

| main-stage x 3, seed 1 | admitted good | stalled |
| --- | --- | --- |
| the product | 0.969 | 181 |
| no moves to a neighbour whose open pages exceed 1.25 of its capacity; 1.1 | 0.970; 0.959 | 169; 176 |
| the product, with `max_stations = 1024` | 0.988 | 47 |

So steering is not the cause, as I had guessed; the phones walk out of their pole's range. Three quarters fewer stalls would give the whole festival about 0.995.
A pole could keep slots for playing phones by putting other arrivals on hostapd's deny list while its table is nearly full. That was not built: the daemon does not know `max_num_sta`, and has no such command.
Disassociating them is no substitute, since hostapd holds the slot for 5 s more.

## narrow-channels: a refused roaming viewer is the lesser harm

208 of the 290 bad admitted sessions of seed 1 were shed. In the trace, every refusal of a playing viewer was of one who had just roamed in, mostly at a pole with an empty queue whose hidden neighbour alone counts as a load of 1 to 2.
A and B are the designs of [crowd-spreading.md](crowd-spreading.md#few-channels). Each cell has good sessions and the admitted ratio, over the whole 90 s.

| design | seed 1 | seed 2 |
| --- | --- | --- |
| the product | 0.817, 0.907 | 0.808, 0.912 |
| A | 0.822, 0.924 | 0.781, 0.909 |
| A and B, with a weight of 0.3 | 0.848, 0.937 (a slightly different A) | 0.784, 0.912 |
| A and B at 0.45, with the larger roaming reserve | 0.834, 0.942 | |
| A, with B only for a neighbour to which phones have moved | 0.832, 0.935 | 0.786, 0.904 |
| A, with B and the larger reserve only for new viewers | 0.813, 0.941 | |
| the product, but a roaming viewer is served while the pole's own load is under 0.5 | 0.728, 0.828 | |
| the same on top of the fourth row | 0.778, 0.877 | |

The earlier 0.972 was of the first 60 s of seed 1. On seed 2, A and B cost 0.025 of the good sessions and gain nothing, so they stay out.
Serving the roaming viewers sheds 123 to 158 fewer and stalls 303 to 372 more: two hidden poles cannot both send. They would have to take turns, which needs a common schedule between poles that may not hear each other.

## festival-large: pauses withhold the layers

Base layers, requests and control take 2,180 of the backbone's 2,705 s of airtime, at a median busy ratio near 0.5. A pole announces 1.2 pauses a second, against 0.5 on a model of 324 poles with the same density, which plays 691 kbps.
So that model is no stand-in. On it, a price 0.4 times as high, with no surcharge for heavy base layers, gave 583 kbps: I had expected a gain.

The whole site, without idle phones and shortened to 92 s, on seed 1. *Shorter delays* are 7 s after a pole's drop, 8 s after a browser's and 10 to 15 s after a miss, with pauses at 0.3 of their weight in the controller.

| design | kbps | bad sessions in 10,000 | switches a minute | swings |
| --- | --- | --- | --- | --- |
| the product | 410 | 9 | 3.4 | 10 |
| shorter delays | 421 | 14 | 3.8 | 14 |
| a late base layer counts as having 1.5 s left, not 0.4 s, before it pauses a backbone radio | 465 | 14 | 2.4 | 7 |
| both | 466 | 23 | 2.9 | 6 |
| both, and twice the price | 444 | 15 | 1.5 | 2 |
| both, and a charge that follows the rate, not its square root | 494 | 15 | 1.9 | 0 |
| shorter delays, 3 s left, and pauses drop no layer | 524 | 24 | 2.2 | 4 |

The last row reaches the target, by letting a base layer wait 0.9 s at each hop before anything yields to it. Pauses are what keeps promise 5, and no row had a control run with `--layers 1` or a run on an overloaded or jammed site.
So the third and sixth rows are the next things to check, and the defaults are unchanged.

## festival-full's picture

16 runs of the short festival of [layer-allocation.md](layer-allocation.md), seed 11, each with half of ten changes. The product plays 981 kbps there, and each effect is uncertain by about 13.

| change | kbps | worst feed | bad sessions in 10,000 |
| --- | --- | --- | --- |
| a pole's layer may return after 7 s, not 15 | +19 | +14 | +4 |
| a browser's after 8 s | +19 | +7 | +7 |
| 1.5 s left before a pause | +15 | -50 | 0 |
| a third of the price on access radios | +8 | -13 | +6 |
| a settled browser needs 0.04 of spare radio, not 0.16 | +7 | -23 | +2 |
| pauses at 0.3 of their weight, and stronger requests (the draw confounded them) | +4 | +48 | +4 |
| twice the price | -6 | -56 | -1 |
| a missed layer may return after 10 s, not 30 | -12 | -21 | -4 |
| a layer in use pays 0.45 of a new one's charge, not 0.3 | -20 | -7 | -2 |

No effect exceeds twice its uncertainty, and the best run has 1,007 kbps. Most gains cost good sessions, which come first. Every run had one or two swings, whatever its changes.

## The baseline and the real gateway

`cdn` has the same radio settings, initial window, response queue and steering: on front-row x 0.6 it sent 6,163 requests to move and made 158 disassociations. `bench/roofline.py` already counts overhearing.

`bench/gateway/measure_last_hop.py crowd` has a real daemon behind 74 Mbit/s, which carries about 330 thinned base layers, with 400 pages and three Chromiums. It ran on six cores of a shared host.

| code, seed | pages that play | frozen for over 1% | `admitted_good_ratio` | Chromium's stalls | % of a core: mean, peak |
| --- | --- | --- | --- | --- | --- |
| eee607fb, 2402 | 335 | 0 | 0.983 | 0 | 7, 12 |
| the same again | 336 | 0 | 0.924 | 0 | 9, 13 |
| 6fae7dc6 (not in the product), 2401 | 336 | 0 | 1.000 | 1 | 8, 11 |

The ratio misses 0.99 although no page froze. In the second run, 23 pages that tapped as the pole filled were refused, and then started within 1.9 s on a retry, so they count as admitted and not good.
The first run has no timelines, but no frozen or late page either. I did not trace which reserve refused them.
