# Requests that cost airtime in proportion to what is delivered

**Problem.** With pages that start at the live edge, arrival-burst still had 0.82 good sessions, and 0.65 without overhearing.

**Method.** A log of every backbone transmission gave the airtime by message, and each frame's wait in its driver. *Burst* is arrival-burst with taps from 20 to 25 s and 35 to 50 s in all.
Its figure counts a session as good if it stalls for under 0.9 s, which is 1% of a session of the whole scenario. Seeds differ by 0.05, so the mean of five is good to about 0.015.

## Where the airtime went

Milliseconds of airtime in each second on the whole site, and in brackets transmissions, retries included. Seed 1, with overhearing:

| | first 2 s of the burst | next 2 s | 20 s later |
| --- | --- | --- | --- |
| base layers within 1 s of their first transmission | 365 | 547 | 677 |
| older ones: first segments, late ones and custody | 673 | 398 | 49 |
| coded repair of base layers | 192 | 241 | 184 |
| enhancement layers | 103 | 3 | 393 |
| first requests | 115 (1,390) | 123 (1,490) | 90 (1,090) |
| repeated, repair and cancelling requests | 125 (1,500) | 115 (1,390) | 36 (430) |
| statuses | 162 (1,920) | 247 (2,970) | 89 (1,080) |
| queries for the live edge, with their replies | 160 (1,830) | 80 (910) | 3 |
| routing: probes, pauses, hellos, updates, datagrams | 226 (2,720) | 223 (3,010) | 82 (830) |
| all, with manifests and the directory | 2,140 (12,400) | 2,017 (13,100) | 1,651 (6,800) |

The site carries about 1.9 s in each second, and the steady base layers need 0.9 s of it. So the burst's video would fit; its messages are 38% of the airtime and three quarters of the transmissions.
A message of 60 bytes takes 2.1 attempts of 85 µs, because it has no RTS/CTS and a third of its attempts meet a hidden sender. Few symbols were duplicates: 5% reached an addressee that had its block.

**Only the centre suffers.** The median base layer reaches its pole after 0.3 to 0.6 s, even in a collapse. The wait in the driver, at the 90th percentile, is 10 ms on the site's edge, 100 ms two poles further in,
and 0.6 to 1.3 s on the central 3 by 3 poles. Those hear both sides, count their backoff only in the 5 to 7% of idle time, and so get about 60 attempts a second whatever their size. Each message costs them as much as an aggregate.

## Standing requests

A request for an unpublished live segment now stands for the next four; [the protocol](../docs/design/transport.md#standing-requests) has the rules.

| question | chosen | why not the other |
| --- | --- | --- |
| A subscription of its own, or a repeated request | The parent repeats the child's request to itself | Flows, bids, ceilings, repair and refusals then work unchanged |
| The end | A cancellation 1 s before an unneeded segment | Walkers end about 15 flows a second here. Leases that ran out would waste about half of the gain |
| A dead parent | Probes after 1.2 s of silence, 1 s before each publication | The requests were the probes |
| A status with the data, and still one request for each segment | Not built | It saves half as much, and loses the same liveness check |
| Renewal for bids | At a factor of 1.5 | Never renewing for them saved only 4% more of the requests' airtime |
| Parts | Requested one by one | The first part arrives before the check that could cancel it |

In the steady state, first requests fell from 520 to 165 a second and statuses from 640 to 290. Their airtime fell from 179 to 70 ms in each second.

A test of a camera's backlog found one fault: segments that came faster than real time were not yet repeated. A manifest that is ahead of the schedule now ends the standing request.

## What each change gained

Burst with admission turned off. Compare rows only within a group, since the page changed in between.

| | good | seeds |
| --- | --- | --- |
| probes, ceilings and edge queries as below, but no standing requests | 0.942 | 2 |
| with standing requests | 0.953 | 2 |
| | | |
| standing requests alone | 0.865 | 5 |
| and no probes while the *recent* busy ratio is over 0.7 (kept) | 0.893 | 5 |
| and a query for the live edge waits for the newest segment's manifest | 0.935 | 5 |
| and a new ceiling waits for its base layer (kept) | 0.946 | 5 |
| and requests for more layers, and renewals, wait too (kept) | 0.962 | 5 |
| the last row but one, with the next two segments requested in the first frame | 0.933 | 5 |

**The waiting edge query was not kept.** With admission, it gave 0.89 in place of 0.84. But on the site of `JamCollapseTest`, six seeds had 0.973 good sessions with it and 0.992 without, and the walkers lost most.
Confining it to a pole's first viewer of the feed left 0.979 on twelve seeds. A page requests its next segments only after it knows the edge, which is the likely cause; that was not traced.

## What failed

| tried on burst | good, against 0.92 to 0.95 |
| --- | --- |
| messages in the video queue above a busy ratio of 0.6 | 0.69, 0.66: their retries end within one hidden aggregate |
| base layers in the video queue above 0.88; with broadcasts, above 0.86 | 0.95, 0.91; 0.78 to 0.94 |
| both, with messages padded so that they get RTS/CTS, above 0.9; above 0.85 | 0.91 to 0.97; 0.77 to 0.90 |
| poles below 0.86 send everything in the background queue while paused | 0.80, 0.45 |
| link weights that grow with the sender's service time | 0.96 on three seeds, against 0.95 |

I expected access categories to give the centre its share. They only move the losses to other poles.

**Trees with fewer senders.** A feed has 42 to 58 senders here, with two children each. On a model of the grid, parents that are ranked by how many neighbours lie farther from the origin gave 45 senders without any offers,
against 59 for a common ranking by identifier and 36 for the best tree found. Advertised with each route, that rank saved 4 to 7% of the senders in the simulator. But burst had 0.91 to 0.94 against 0.94 and 0.98, and overloaded-backbone without admission
0.51 against 0.58 and 0.70 (seed 1): the chosen poles are the central ones, which get the fewest turns.
