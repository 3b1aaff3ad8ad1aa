# Scheduling and admitting browsers

**Problem.** With TCP modelled (95a59ad), one pole served 100 browsers, and failed all of 150. The kernel shares the radio among all
sockets, so every response of a burst ends as late as the last, and all phones contend to send acknowledgements. Nothing refused the
excess. This replaces the design in browser-budget.md.

Figures are `good_session_ratio / played_kbps.mean` of single runs in `field`, on seed 11 or the scenario's own. The forwarder changed
between tables, so compare only within a row. pN is one pole where N browsers arrive in 10 s. *crowd* is 2,500 browsers walking at
0.3 m/s within 100 m, a harder copy of festival-full's main stage. *storm* is 2,300 who tap one clip in 3 s. fest is the first 70 s of festival-1000.

## What a byte costs

A saturated 150 Mbit/s radio delivers 69 to 75 Mbit/s, or 230 to 250 base layers. One 75 kB response takes 4.4 ms at the nominal rate
and about 8.5 ms in fact: retries and RTS/CTS bring it to 6.5 ms, TCP acknowledgements add 1.2 ms, and the rest is backoff. A quarter of the
acknowledgement frames collide. No formula predicted this, so the gateway measures goodput while responses wait, and feeds the channel estimator.

## What each change gains

| change | without | with |
| --- | --- | --- |
| a few responses at a time, by deadline, as video | p150 0.02, p200 0.00 | p200 1.00 |
| a second queue, in best effort | p220 0.00 | 1.00 (a third, in background: 0.86) |
| only one response at a time in that queue | crowd 104 stalled sessions, harsh-radio 0.93 | 15, 0.99 |
| refusal, once a refused page also stopped polling the live edge | p400 0.01 / 113 | 0.41 / 164 |
| enhancement layers leave 1.4 s of slack, not 0.2 s | crowd 85 stalled sessions, fest 1,887 kbps | 1, 1,826 kbps |
| a starting viewer bids for all layers, and they are prefetched | fest 1,776 kbps | 2,070 |
| the page repeats a late request at 0.15 s of buffer, not 0.7 s, after a base-only segment | fewer than 180 of 800 play on 3 seeds of 10 | on 0 of 6 |

The second queue works because a phone in a fade blocks the head of its category's queue with short failed handshakes, which leave the
channel to the other category.

## Wrong guesses

- **Steer playing viewers, whose buffers hide the move.** A pole cannot choose or see the destination. In a crowd the destination is as
  full, and then refuses someone who was playing: crowd had 0.53, against 0.71 with no such steering. Moving *starting* viewers from a load
  of 0.6, and admitting those who arrive playing up to 1.25, gave 0.93 to 0.97.
- **Move a starting viewer twice.** storm fell from 0.99 to 0.88.
- **Keep urgent responses out of the best-effort queue.** crowd fell from 0.84 to 0.75.
- **Use that queue only for fresh requests,** whose phones are surely still there (in 3e7898a). crowd had 0.935, against 0.943.
- **Admit more while there is slack** (in 3e7898a). crowd gained a point or two, but p400 overshot: 36 to 75 sessions stalled, against none.
- **Send enhancement layers as best effort.** harsh-radio rose from 0.96 to 0.99 but lost a fifth of its bitrate. The one-response limit
  gave the same for nothing.
- **A budget of the gateway's own** (in 3e7898a) had fest at 2,037 kbps against the controller's 1,735, but crowd at 0.81 against 0.90.
  Most of that gap was the missing bids of starting viewers.
- **Give live fetches a deadline of 2.5 or 3.2 s** (in eafe856), so that the mesh sees their urgency. On three seeds of jammed-bridge the
  worst was 0.73 and 0.92, against 0.97 with the 10 s timeout.

## Generated sites, and jammed-bridge

Of 73 generated sites with browsers (seeds 1 to 100), 13 were below 0.99. Control runs and traces of single pages separated four causes.
A number names a site.

| cause | change | without | with |
| --- | --- | --- | --- |
| On 72 Mbit/s backbones, the first branches got all layers, because no measurement showed their backlog. First segments took 2 to 4 s. | A new branch starts with up to four base-only segments. | 37: 0.983, 52: 0.977, 69: 0.977, 84: 0.992 | 0.997, 0.995, 0.993, 1.000 |
| The face's service time counts node frames that wait behind TCP a second time. A mixed cell refused browsers while it was 60% busy. | The gateway measures TCP alone. | 28: 0.922, 14: 0.992 | 0.980, 1.000 |
| Node phones kept their top layers while browsers were refused. | A load of 0.8, or 400 ms of slack, pauses them. | 44: 0.958 | 0.993 |
| On a channel shared with hidden poles, a moved phone needs seconds to connect, and a starting one has no buffer. | Steer from a load of 0.7 (with playing viewers from 0.85), not 0.5 (0.7). | 26: 0.959 | 0.982 |

| further change | without | with |
| --- | --- | --- |
| move playing viewers in proportion to the load, not one every 300 ms | jammed-bridge seed 5: 34 refused as the crowd converges | 0 to 6 |
| a hop's overdue time counts at most 0.7 s of transit | jammed-bridge, 10 seeds: 20 of 1,600 segments over 3 s late | 11 |
| no 80 ms pause after a failed unicast, unless bursts are long | the same: 11 | 4 |
| a live start waits up to 1 s for a 5.7 s delay, not 0.5 s | jammed-bridge, worst of 20 seeds: 0.871 | 0.995 |
| at most ten starts a second wait | under 180 play on one pole on 4 seeds of 10 | on 2 of 20 |
| ask a phone to move once it has acknowledged the response | crowd, base layers alone: 0.828 | 0.851 |
| refused viewers leave room for those who arrive playing | the same: 0.807 | 0.823 |
| the goodput estimate counts unmeasured time at the usual rate | layer-herding, seeds 1 to 3: 0.92 | 0.945 to 0.983 |

Tried and dropped:

- **Hold every new branch at the base layer for a time.** The sites gained a little more (69: 0.997), but the only viewer of an idle mesh got
  six base-only segments, because requests are made 5.5 s ahead. Holding only above 20% or 40% busy time left 69 at 0.989, and 2 at 0.922.
- **Slow custody down on an idle channel.** 52 stayed at 0.978.
- **Repeat a page's first request after 1 s, not 4 s.** 26 went from 0.959 to 0.951, and 44 from 0.958 to 0.944.
- **Send back a viewer who arrives playing at a pole above 0.9.** crowd fell from 0.86 to 0.77: each move costs airtime, and the central pole's
  capacity fell from 202 viewers to 173.
- **Let a viewer who is sent back keep its seniority.** crowd had 0.828, against 0.823.
- **Keep refused viewers out above a load of 0.8 on any pole.** A pole with no neighbours then played fewer than 180 on 10 seeds of 12.
- **An optimistic rate for unmeasured time** (1.7 times nominal airtime, not 1.85). layer-herding had 0.970 to 0.988, but a storm of arrivals
  overfilled one pole more often.

## What remains

- festival-full's main stage has more browsers than its central poles can carry, and a phone reaches only its two nearest poles. Nearly all bad
  sessions are refusals there. Its viewers get 310 kbps, and the other stages 520 to 1,000.
- A phone that walks to another pole leaves a request behind, and its response costs about 150 failed handshakes. crowd has 0.997 if
  nobody walks. The old pole gets no signal of the departure.
- Connections and refusals take airtime too. When 800 phones arrive in 10 s at an access point that holds them all, only about 150 play
  at the end of the arrivals, and 180 six seconds later.
- `cdn`'s lowest rendition is smaller than our base layer, so where base layers alone fill a pole, it fits more viewers.
  In layer-herding, 200 browsers tap on each pole within 2 s. Seeds 1 to 3 had 0.93 to 0.95 at 9a76136, against 0.94 to 0.99 for `cdn`.
