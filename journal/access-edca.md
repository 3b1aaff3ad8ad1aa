# Contention on the access radio

**Problem.** A crowded pole's goodput is well below its radio's. A prototype gained about a tenth from three changes together: a longer backoff for phones, stronger lower queues at the pole
with more responses in them, and a floor of 128 frames for TCP's window. Each had to be something that Linux really applies, and none had been measured alone.

**Chosen.** Only the phones' CWmin, 63 in place of 15. It gives most of the gain in good sessions, costs narrow-channels nothing, and holds in every country. On one pole it is within the seeds' spread, and one of 300 sessions was not good. `test_retuning.py` (US) and `test_roaming.py` (GB) read it from the phone's driver.

## Each change

All figures are at commit 4759d74b, with only the named change. Queues are AIFSN/CWmin/CWmax, and *ratios* are the sizes of the best-effort and background windows of `ResponseQueue`, by default 0.25 and 0.1.
One pole is `bench/capacity/one-pole.toml`, with 100 browsers.

| change | main-stage x 1.2: good, seeds 1, 2 | narrow-channels: good (admitted), seeds 1, 2 | one pole: kbps, seeds 1 to 3 | overfull-poles: good, seed 1 |
| --- | --- | --- | --- | --- |
| none | 0.955, 0.947 | 0.733 (0.912), 0.712 (0.878) | 757, 707, 705 | 0.463 |
| **P: phones 2/63/1023** | **0.985, 0.987** | **0.748 (0.924), 0.737 (0.915)** | **736, 718, 733** | **0.487** |
| Q: both lower queues 1/7/63 | 0.979, 0.984 | 0.721 (0.909) | 738 | |
| R: ratios 0.8 and 0.5 | 0.744, 0.779 | | 749 | |
| TCP's initial window 44 | 0.974, 0.978 | | 743 | |
| TCP's window at least 128 | 0.968, 0.937 | | 750 | |
| P, Q | 0.986 | 0.677 (0.855), 0.707 (0.862) | 720 | 0.510 |
| P, Q, R | 0.993, 0.996 | 0.710 (0.875) | 811, 775, 777 | 0.530 |
| P, Q, R, initial window 44 | 0.992, 0.997 | | 789 | |
| P, Q, R, window at least 128 | 0.993, 0.997 | | 796 | |
| P, Q, R with CWmin 127 for phones | 0.990 | | | |
| P, best effort 2/15/63, ratio 0.8 | 0.979 | 0.736 (0.918), 0.716 (0.874) | 787, 744, 770 | |

On unlimited-backbone, seed 1, no change plays 1,420 kbps with 0.999 good sessions, P 1,425 with 0.999, and P, Q and R 1,477 with 0.997. So P serves more viewers, but gives no better picture.
`cdn` has the same radios. With `--layers 1` on main-stage x 1.2, seed 1, it goes from 0.984 to 0.986.

With ETSI's minimums, which Linux enforces (best effort 3/15/63, background 7/15/1023, and AIFSN 3 for phones):

| change | main-stage x 1.2, seed 1 | one pole, seed 1 |
| --- | --- | --- |
| none | 0.968 | 747 |
| P | | 741 |
| P, Q | 0.989 | |
| P, Q, R | 0.975 | 766 |

## What was rejected, and why

- **TCP's window.** The guess was that bursts need a large window. But the pole already keeps its window through idle time, so only a connection's first segment and those after a loss are limited.
  On top of P, Q and R, neither a larger initial window (`ip route ... initcwnd`) nor a floor gained anything. A floor would also need a congestion control module that Debian lacks. The model's TCP is unchanged.
- **Q and R** give one pole 8% more picture than P alone, and are best on main-stage. But Q costs narrow-channels 0.03 to 0.07, where poles share channels and half of the phones are nodes, whose data is best effort.
  R without Q is a collapse, and ETSI countries cannot have Q: there R costs 0.014. The picture comes from the best-effort ratio alone; the background ratio adds nothing.
- **The larger ratio only while responses have 1.5 s of slack and the channel is not shared,** with best effort at 2/15/63, was meant to keep the picture without the loss under overload. One pole played 784, 761 and 759 kbps.
  But main-stage x 1.2, by then with overhearing, fell from 0.989 and 477 kbps to 0.986 and 465 on seed 1.
- **The voice queue** as a second strong queue would be legal under ETSI's rule. It was not tried, because Linux's rate control starts no aggregation on it.

## A second video queue, and the initial window

**Problem.** With every phone obedient and perfect knowledge, [steering](crowd-spreading.md) could lower the fullest pole's load by only 7% more. A base layer took 9.3 ms of a pole's time, of which
7.5 ms were transmissions and 4.5 ms delivered data. The rest is mostly a queue that waits for a phone in a fade: 11% of visits find one, and it lasts 20 ms.

One pole with 190 to 270 browsers simulates 45 s in under a second. A cross-entropy search over 18 parameters (300 runs) went from 65 to 77 Mbit/s, with three equal queues, a phone CWmin of 255 and a window of 250 ms.
Everything after it was giving part of that back. *Thinned* is `thinned_ratio` of one pole with 240 browsers, the mean of 3 to 6 seeds. *Stalls* are the stalled sessions of 1,000 walking viewers on nine poles, with the adaptive delay.
*Hidden* is the good ratio between two poles 72 m apart on one channel. Windows are those of video, best effort and background.

| design | Mbit/s | thinned | stalls | hidden: browsers, nodes | thinned under ETSI's minimums |
| --- | --- | --- | --- | --- | --- |
| before: windows 0.9, 0.25, 0.1 | 64.4 | 0.66 | 6 to 12 | 0.90, 1.00 | 0.59 |
| the search's best | 75.8 | 0.33, but 0.974 good | | | |
| three queues at 1/7/31, windows 0.55, 0.55, 0.45, phones' CWmin 127 | 73.5 | 0.34 | | | 0.67 |
| the same with windows 0.77, 0.77, 0.23 | 73.0 | 0.37 | 21 | | 0.54 |
| windows 0.6, 0.6, 0.3, phones 63 to 255 | 72.5 | 0.38 | 11 | 0.63, 0.89 | 0.64 |
| background at 1/15/1023, and used on shared channels | about 70 | about 0.45 | | 0.85, 0.89 | |
| **best effort unchanged, background at 1/7/15 with a measured window** | not read | 0.49 | | as before | 0.68, as with a fixed tenth |
| that, with an initial window of 56 frames | | 0.39 | | | |

The last two rows are from a later commit, whose adaptive delay makes the old settings' ratio about 0.68.

- **Stalls follow the sum of the windows, not the queues' strength.** A page that reconnects needs three replies, and each waits behind the responses in flight. Reserving the video queue for urgent responses did not help (11 to 16 stalls).
- **One queue must keep a CWmax of 1,023.** Between hidden poles, best effort with a CWmax of 63 gave 0.81 and with 1,023 gave 0.95. Nodes' unicasts, and all frames of a driver without categories, are best effort. So the second strong queue is background.
- **Its window must be measured.** ETSI's rules make background the weakest queue, and so does the `hostapd.conf` of an earlier release, which an upgrade over the mesh does not replace. `QueueWindows` gives it the share of the bytes that it delivers.
  A first version let it grow to 1.3 times video's delay, and was no better under ETSI than a fixed large window (main-stage x 1.35: 462 and 466 kbps, against 482).
- **RTS/CTS for every frame** halved main-stage's bad sessions (31 to 16, seed 1), since a phone beside a hidden pole loses the unprotected last retries of each transfer. But it costs 6% of the capacity, and x 1.8 fell from 0.975 to 0.825.
- **The initial window** had gained nothing on top of the prototype, whose crowd stood still with warm connections. With the first segment counted, it shortens the tap to the first segment from 0.11 to 0.07 s on a full pole. Where 270 pages start within 2 s at each of two poles, the admitted ratio of seeds 1 to 3 rises from 0.947, 0.955 and 0.975 to 0.998, 0.981 and 0.979. It is 44 frames, because a phone's first receive window allows no more.
  `test_roaming.py` reads it from the real gateway's socket on Debian's kernel.

**What stands in the way.** Transmissions alone would allow 82 Mbit/s of base layers. With enhancement layers, poles with 45 to 100 viewers of unlimited-backbone deliver 85 to 89 Mbit/s of nominal rate against the roofline's 87, so the scheduler withholds nothing there.
Poles with under 20 viewers play 2,630 to 2,730 kbps of 3,000: each session's first segment is a base layer, and so is the first after a roam.

## Countries with ETSI's minimums

`provision` wrote the second video queue everywhere, and left it to Linux to raise the values. mac80211's `ieee80211_set_txq_params()` does that, from the WMM rule of wireless-regdb.
But the database has that rule for 55 countries, and omits it for 52 others of ETSI's radar region, such as Serbia and Australia. A driver without mac80211 does not pass through that function at all. And a plan's simulation counted on the queue in every country.

Now `provision` itself raises the values in all 107, and its plan sets `radio.access.etsi_minimums`. I did not check the law of each of the 52, and chose the side that cannot be illegal.
The rule covers both bands, because `fleet` can change a pole's channel but not its `hostapd.conf`.
