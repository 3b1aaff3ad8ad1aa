# The shape of the data plane

All figures are single simulated runs, taken while other parts were changing. Runs of one build differ by
about 5% in bitrate, so smaller differences are noise.

## One pending entry for each segment

The starting design had block requests and, separately, live subscriptions. We built only the first: a
player requests a segment 5.5 s before it is due, which for a live feed is before it exists. The request
waits at every hop, so the data is pushed all the same. Each segment chooses its route and its ceiling
afresh, and there is no subscription to renew or to leak. It costs one request and one status for each link
and segment. With repair polls, that is about 6% of the backbone's data airtime on festival-1000.

The index packet is symbol 0 of its own block. Outside the code, it would need about six copies to reach
200 phones at 40% loss. The manifest is outside the code, and that did hurt: see below.

## Probing

A fade lasts 20 ms on average and an aggregate 2 ms, so a burst that starts in a fade is sent up to eight
times. A node sees only its queue's depth, but that is enough to send one frame first.

| festival-1000, 100 s | kbps | collided frames |
| --- | --- | --- |
| no probe, busy target 45% / 65% | 814 / 1,036 | 21% / 29% |
| probe, the same targets | 1,000 / 1,212 | 16% / 21% |
| probe, 65%, aggregates of 32 / 24 frames and a shorter queue | 1,155 / 1,006 | 22% / 24% |

- The first probe was the burst's first data frame. That was the manifest or an index packet, and the radio
  dropped it in about half of all fades. It is now an empty packet.
- Backing off from a receiver whose probe failed starves the victims of hidden terminals: a unit of 6 ms
  gave 1,147 kbps, against 1,390 for 2 ms and 1,369 for none. We use 0.5 ms.

## What did not help on the backbone

| idea | result |
| --- | --- |
| Limit enhancement layers to a duty cycle that falls as the channel saturates | 1,093 against 1,206 kbps, and more stalls |
| Pass on 64 frames at a time instead of whole layers | 1,244 against 1,287 |
| Hold enhancement layers until the whole segment is here | 1,504 against 1,556 |
| Omit the status when data can answer a pole's poll | 1,556 against 1,603. An earlier version did it for paced transfers too, and caused 2,673 false silence reports in one run |
| Poll eagerly for a frozen player | Helped the fast backbone a little; single-radio fell from 0.989 to 0.947 good. The wait now scales with the link's frame time |
| Serve a receiver that has just passed its probe before the others | No gain; tried together with a faster budget recovery, which made things worse |

Under a fixed overload (a reduced festival-full at a fixed price), the busiest 1% of poles spent 72% of their time
waiting for a probe, because a backoff advances only in idle slots. Nothing moved the 5.2 M frames delivered by more than
3%: staggering feeds or layers by up to 1 s, staying with a confirmed receiver, or accepting slow probes. No probing at all
lost 11%. Pacing enhancement layers to keep the channel a quarter idle made 2 to 20 times as many segments late.
Choosing [which layers to send](layer-admission.md) gained far more than any of these.

Slotted schedules were only estimated. Senders up to 190 m apart conflict, so a schedule by hashed election
keeps about 0.47 transmissions going in each interference range, against about 0.4 useful ones now. Reservations could reach
0.7, but a frame of 50 slots adds 100 ms or more to each of 15 hops.

## One lost repair swung a whole feed

The layer herding test had 2 to 6 swings on 5 of 16 seeds, with no change of any ceiling. A pole lacked one packet of the
top layer, its repair was lost too, and it then assumed that the layer was queued upstream and waited 2.4 s. Every viewer
below it missed that layer. We tried three back-offs of the queue factor for a pole that has part of an enhancement layer:

| factor after 0, 1, 2, 3 idle retries | herding test, swings on seeds 0-15 | switches a minute | jammed-bridge, kbps | slow-backbone, kbps |
| --- | --- | --- | --- | --- |
| 1, 8, 8, 8 (before) | 18 | 0.72 | 858 | 807 |
| 1, 2, 4, 8 | 5 | 0.51 | | |
| 1, 1, 2, 3 (chosen) | 1 | 0.30 | 900 | 825 |
| always 1 | 0 | 0.17 | 845 | 808 |

The bitrates are means of seeds 1-4, and within their noise. "Always 1" had fewer good sessions on jammed-bridge (0.979 at
worst, against 0.990). harsh-radio kept its bitrate on 12 seeds, but with the chosen back-off its stage crowd collapsed on
seed 1 (0.49 good, 19 s of phones' requests; 1.000 on the other 11). Phones' timers did not change, and the cause is unknown.

## Crowds

The first build played nothing on front-row: 149 s of request airtime and 1 s of data.

1. A gate on phones' transmissions changed nothing, because other phones' broadcast name replies reset it.
2. With that fixed it still played nothing. Control frames had strict priority, and the pole spent all its
   turns on replies to retries. We had priced a small unicast at 0.2 ms; it is about 1.2 ms, because one in
   nine meets a fade and holds the queue through its backoffs. Packing replies into broadcasts that take
   turns with video gave 0.999 good, at 367 kbps.
3. Each join needed two or three segments by unicast. Keeping overheard broadcasts cut base-layer unicast
   from 114,000 frames to 7,000. Idle phones now keep base layers too.

A later change brought the collapse back, once at 800 viewers and in each of three runs with 1,130 or more. To give every
session more slack, we delayed those with the least until 3.4 s after publication. That put a third of the crowd
on one playout clock, and they all requested each segment at the same instant. We first blamed polls, and added
keepalive announcements and a gate that stays shut under heavy collisions; 1,500 viewers still collapsed on three
seeds of three. With jitter on the delay, request airtime at 800 viewers fell from 4.9 s to 2.1 s, and 1,500 viewers
gave 0.999 or more on two seeds. The third still collapses for 30 s.

The worst bug froze about 3% of the festival's sessions for 7 s. A single phone's request for one packet
could win the cost comparison and become a broadcast, which began at symbol 0: packets that it already had.

## harsh-radio is not solved

With base layers only, 12% of sessions were bad on seed 1. Phones that lose the manifest need two round
trips, so 12 copies in place of 5 gave 0.96, and polling sooner for the base layer 0.98.

Falling back to unicast for phones that hear few broadcasts was wrong: 0.71 against 0.81 good. Making it
last 12 s collapsed single-radio to 0.25. No broadcast at all gave 0.66 to 0.79.

Two causes remain. Hidden poles on one channel whose DTIM phases overlap destroy each other's broadcasts in
every period. And in our radio model, released broadcasts go ahead of a unicast that is being retried and
inherit its contention window, which held one pole's queue for over a second. Withholding broadcasts during
such a stall did not help. Resetting the window after a broadcast, as real radios do, gave 0.99 on four seeds
and 0.48 on the fifth. We did not adopt it: the rule as written resets only on a success or a drop, and
the idea came from wanting a better figure.
