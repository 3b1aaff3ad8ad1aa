# Safety announcements

## Problem

The operator had no way to put a warning in front of the people who are looking at the player. It has to reach every open page within 5 s at
peak, and every page that opens later.

## Replication

| option | verdict |
| --- | --- |
| a field of the fleet order | one value with one winner, so a partition would drop one side's warning, and an announcement would stop a running `fleet switch` |
| one directory record with the whole list | the same loss after a partition |
| one directory record for each announcement, and one for each clearance | chosen: the union of both sides is right in any order of arrival, and a push is a control message, which goes ahead of video |

Identifiers are random, because two operators would both pick "3". A clearance stays for ever, at about 200 bytes, so that a pole with an old disk cannot bring
its announcement back. Such a pole also withholds what is on its own disk until it has caught up: a false "evacuate" for a second is worse than a true one a second late.

The pole applies the area, so the page gets a plain list and no position. The command checks that the area has a pole only after it has sent the record,
because collecting the reports of 400 poles takes 80 s.

## Measurements

festival-full at 98e2ff8, cut to 56 s and without its idle phones, with browsers and three announcements of 125 bytes from a corner pole at 34, 41 and 48 s.

| seed | pairs of page and announcement | later than 5 s | p50 | p99 | max | good sessions |
| --- | --- | --- | --- | --- | --- | --- |
| 41 | 29,984 | 0 | 0.26 s | 1.85 s | 4.97 s | 0.9925 |
| 42 | 29,980 | 1 | 0.24 s | 1.83 s | 5.09 s | 0.9966 |
| 43 | 29,989 | 0 | 0.24 s | 1.84 s | 4.90 s | 0.9948 |

The slowest pages that were inspected had all just roamed. A page learns of that only when it next sends, after up to 3 s of silence, and then has to connect again.

With 800 browsers on one pole, 668 of them refused (seed 41, a few commits earlier), 1,535 of 1,544 pairs were on time. The other nine were three phones that the
full access point had turned away after their pages had connected, so they had no Wi-Fi at all.

## Refused pages, and what an announcement costs the viewers

The runs above never compared good sessions with and without an announcement, and had few refused pages that roam. Both hid a defect. The sites below run for 56 s
with the same three announcements. "One pole" has 400 browsers and refuses half. "Crowd" is front-row with 1,300. "Narrow" is main-stage on four 20 MHz channels.

**A refused page pinged every 8 s,** and it is the page that a pole most often moves. Seed 41:

| ping period of a refused page | crowd: late of 3,900 | `admitted_good_ratio` with no announcement: one pole, crowd, narrow |
| --- | --- | --- |
| 8 s | 55 | 0.996, 0.835, 0.649 |
| **4 s** | 0 | 0.982, 0.802, 0.638 |

The warning is worth that cost. A period of 3.5 s for idle and refused pages gave 2 late deliveries on festival-full (seeds 41 to 43) where 4 s gave 3, so it was dropped.
The rest are pages that have just roamed and must connect again.

**Sending to every page at once froze the viewers.** Each dozing phone takes 1/30 of the `ResponseQueue`'s window for a beacon period, however short its message.
All rows have the 4 s ping, on seed 41:

| design | one pole: `admitted_good_ratio`, slowest page | crowd: the same | narrow: the same ratio, late of 8,490 |
| --- | --- | --- | --- |
| no announcement | 0.982 | 0.802 | 0.638 |
| at once, ahead of all segments | 0.207, 1.8 s | 0.380, 4.6 s | 0.389, 118 |
| along with any other message, or else by a queue deadline of 1.5 s | 0.467, 3.3 s | 0.461, 4.7 s | 0.478, 207 |
| the same with 3 s | 0.916, 4.2 s | 0.596, 5.6 s | |
| **along with any other message, or on an idle radio, or else first in the queue after 2.2 s (a random part of that for a page with no video)** | 0.978, 2.8 s | 0.608, 4.0 s | 0.599, 184 |
| the same with 2.5 s (up to 3 s) | 0.991, 3.4 s | 0.658, 3.9 s | |
| the same with 3 s for all | 0.987, 4.0 s | 0.590, 7.0 s | |

I expected a deadline of 2 s to be enough for the next segment to take the text along (it gave 0.520 on one pole). It is not, because most waiting segments have later deadlines,
so the text overtakes them and wakes the phone anyway. A deadline also bounds nothing on a pole that is late. The timer does.

On festival-full with its idle phones (seed 41), sending at once gave 0.936 good sessions and no late page, and the chosen design 0.994 and one, at 5.9 s. On narrow,
whose channels are far overloaded, no design delivers to every page, and waiting makes 66 more deliveries late.
