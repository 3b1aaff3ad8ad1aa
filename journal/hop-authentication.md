# Authenticating ceilings, requests and manifest ages

## Problem

Only routing messages had a MAC. With a forged link address, one device could hold a viewer at the base
layer, cancel or replace its requests, use up its quota, or shift its live edge. With verification turned
off, the only cases of `tests/promises/forged_address_test.cpp` that pass are the three with junk symbols.

## Options for phones

Between poles the routing keys were at hand. The question was the last hop.

| option | why not |
| --- | --- |
| Ceilings in the signed beacon, statuses as hints | Catch-up and repair have lower ceilings than their stream. Forged acceptances also postpone polls, so every hint needs its own bound, and each change to the sender would reopen the question. |
| A hash chain with delayed disclosure (TESLA) | A phone must act on an announcement within milliseconds, and the key comes a beacon later. Acting first needs a rollback and a second, strict mode. |
| Signing every status | No state on the pole, but the cost grows with the phones, and it does not authenticate their requests. |
| Binding an address to the first key seen | An attacker could claim an idle phone's address and lock it out. |
| A random token in each request | Useless against an eavesdropper. |

None of these was built. The choice was a session with no round trip for unicasts, a signature for
broadcasts, and the key in place of the address as the phone's identity. The phone repeats its key in every
frame: 32 bytes take 2 µs at 150 Mbit/s, and eviction and restarts then need no recovery protocol.

Credentials are added when a frame leaves the control queue, because a counter in each queued message would
have defeated the merging of duplicates. Pushes got their own message type so that sync replies could
require a credential: an eavesdropper could otherwise end a restarted pole's catching up.

## Cost

Simulated, before and after, on seed 1 unless stated. CPU is the simulator's, on a shared host.

| scenario | good sessions | kbps | request airtime, s | CPU, s |
| --- | --- | --- | --- | --- |
| front-row | 1.0, 0.999 | 2,412, 2,407 | 2.6, 2.6 | 106, 125 |
| festival-1000 | 1.0, 0.999 | 1,438, 1,469 | 63.5, 64.6 | 167, 158 |
| single-radio | 0.974, 0.974 | 370, 361 | 3.6, 4.4 | 27, 31 |
| harsh-radio | 0.896, 0.858 | 499, 502 | 9.9, 10.9 | 31, 33 |
| replay-storm | 0.999, 1.0 | 1,910, 1,580 | 58.7, 65.7 | 226, 216 |
| replay-storm, seed 2 | 1.0, 0.994 | 1,630, 1,880 | 66.3, 63.1 | 218, 240 |
| replay-storm, seed 3 | 0.997, 1.0 | 1,363, 1,476 | 64.3, 56.9 | 186, 178 |

Seed 1 of replay-storm looked like a regression until the other two were run. The harsh-radio run with
credentials had one violation, and was not repeated.

The first test of forged refusals used the reason "congestion", and passed with verification off: the data
arrived anyway. It now uses "no route".
