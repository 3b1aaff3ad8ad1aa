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
