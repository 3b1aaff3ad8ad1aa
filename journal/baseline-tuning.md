# Tuning the baselines

Problem: a ratio against a weak baseline means nothing. Each baseline got one set of parameters for all
sites, chosen for `good_session_ratio` first and bitrate second.

## Method

Each cell is `good_session_ratio / played_kbps.mean` of one `ridgecast simulate` run, with seed 11 unless
stated. Times are in seconds. The shared core changed between tables, so compare only within one. A crowd
behind one hop stalls together, so `herd` and `fr100` swing widely between similar settings.

Audiences are scaled to where a baseline begins to fail; beyond that, every setting scores near zero.

| column | scenario | audience scale | seconds |
| --- | --- | --- | --- |
| smoke, fest | smoke, festival-1000 | 1 | 45, 65 |
| storm, storm1 | replay-storm | 0.2, 0.5 | all |
| fr100, fr130, fr200 | front-row | 100, 130, 200 viewers | 70 |
| harsh, harsh1 | harsh-radio | 0.3, 0.6 | 80 |
| herd, herd1 | layer-herding | 0.25, 0.5 | 100, 130 |
| cache | cache-pressure | 0.5 | 80 |
| single, single1 | single-radio | 0.06, 0.03 | 80 |

festival-full was not swept.

## Where the models differ from the real systems

- `cdn` is the block transport with Ridgecast's mechanisms off. It pays for no TCP acknowledgements,
  handshakes, slow start or playlists, and the short driver queue acts as ideal congestion control. Layers
  are separate objects, so qualities share the cache and a late download still plays its lower layers.
  Against that, real HLS would use single-layer video, which needs fewer bits for the same picture:
  layering costs about 60% more at the top quality.
- `ndn` omits a Data packet that is already in the neighbour's queue, sends no Nacks, and verifies at each
  hop. Its PIT is capped at `pending_limit`; NFD's is not.
- Both get Ridgecast's routing, stream trees, directory and handover, and rate-limited custody.

## The first guess

NFD's usual set-up (window 64, link acknowledgements after 5 ms, three retransmissions) collapsed on a
shared channel. Acknowledgements and spurious retransmissions took the airtime, and reports of silence
after 300 ms made routes flap.

| ndn | fest | smoke | fr100 | fr200 | harsh | herd | cache | single |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| first guess | 0.301 / 240 | 1.000 / 1170 | 0.000 / 78 | 0.000 / 11 | 0.208 / 197 | 0.000 / 42 | 0.164 / 229 | 0.105 / 127 |

## Window, without link acknowledgements

The starting point has a window of 64, a transfer window of 16 and a timeout margin of 0.2.

| ndn | fr100 | harsh | herd | cache | single |
| --- | --- | --- | --- | --- | --- |
| starting point | 0.848 / 376 | 1.000 / 630 | 0.410 / 303 | 0.497 / 506 | 0.421 / 204 |
| link acks, ack_timeout_margin=0.2 ack_delay=0.03 timeout_margin=0.6 | 0.954 / 344 | 1.000 / 554 | 0.000 / 248 | 0.497 / 459 | 0.368 / 178 |
| timeout_margin=0.5 | 0.887 / 363 | 0.906 / 530 | 0.890 / 311 | 0.537 / 541 | 0.316 / 215 |
| timeout_margin=0.9 | 0.887 / 366 | 0.745 / 478 | 0.960 / 308 | 0.462 / 500 | 0.316 / 204 |
| timeout_margin=0.5 playback_window=16 | 0.868 / 304 | 0.887 / 420 | 0.890 / 308 | 0.399 / 330 | 0.368 / 209 |
| timeout_margin=0.5 playback_window=32 | 0.934 / 364 | 0.962 / 496 | 0.930 / 311 | 0.543 / 537 | 0.421 / 190 |
| timeout_margin=0.5 playback_window=128 | 0.907 / 378 | 0.896 / 569 | 0.820 / 313 | 0.523 / 527 | 0.368 / 210 |
| timeout_margin=0.5 transfer_window=2 | 0.940 / 368 | 0.906 / 523 | 0.970 / 320 | 0.653 / 517 | 0.263 / 197 |
| timeout_margin=0.5 transfer_window=6 | 0.894 / 394 | 0.943 / 471 | 0.970 / 309 | 0.559 / 546 | 0.368 / 198 |
| timeout_margin=0.5 transfer_window=64 | 0.947 / 387 | 0.906 / 534 | 0.320 / 301 | 0.522 / 471 | 0.316 / 214 |

## Loss recovery

Without them, a margin of 0.5 lost half of smoke's bitrate, probably because a fade outlasts the driver's seven
retries. Long paths favour quick retransmission, and crowded cells slow retransmission.

| ndn | smoke | fr100 | harsh | herd | single |
| --- | --- | --- | --- | --- | --- |
| timeout_margin=0.05 | 1.000 / 1325 | 0.894 / 353 | 0.981 / 655 | 0.900 / 327 | 0.474 / 170 |
| timeout_margin=0.1 | 1.000 / 1235 | 0.960 / 365 | 0.991 / 639 | 0.940 / 327 | 0.474 / 191 |
| timeout_margin=0.2 | 1.000 / 909 | 0.980 / 372 | 0.981 / 572 | 0.980 / 315 | 0.368 / 205 |
| timeout_margin=0.1 playback_window=256 | 1.000 / 1314 | 0.907 / 336 | 0.981 / 678 | 0.990 / 327 | 0.474 / 217 |
| link acks, timeout_margin=0.5 ack_delay=0.005 ack_timeout_margin=0.05 | 1.000 / 1588 | 0.013 / 266 | 0.943 / 461 | 0.110 / 304 | 0.368 / 154 |
| link acks, timeout_margin=0.5 ack_delay=0.02 ack_timeout_margin=0.1 | 1.000 / 1319 | 0.788 / 330 | 1.000 / 564 | 0.000 / 291 | 0.316 / 181 |
| link acks, timeout_margin=0.5 ack_delay=0.05 ack_timeout_margin=0.2 | 1.000 / 1090 | 0.887 / 338 | 1.000 / 548 | 0.000 / 293 | 0.316 / 170 |

Two defects of our own came to light. A late link acknowledgement gave no round-trip sample, so the timeout
never grew; and each Interest timed out alone, where TCP restarts its timer on every arrival. With both
fixed, a window of 256, `safety_factor` 0.07, and acknowledgements on the backbone only:

| ndn | fest | fr100 | harsh | herd |
| --- | --- | --- | --- | --- |
| timeout_margin=0.06 | 0.986 / 518 | 0.709 / 315 | 0.991 / 579 | 0.590 / 301 |
| timeout_margin=0.1 | 0.968 / 483 | 1.000 / 376 | 1.000 / 555 | 0.640 / 311 |
| timeout_margin=0.06 backoff_step=0.5 min_suppression=0.03 | 0.959 / 501 | 0.874 / 335 | 1.000 / 596 | 1.000 / 318 |
| link acks, ack_delay=0.04 ack_timeout_margin=0.15 max_retransmissions=1 timeout_margin=0.12 min_suppression=0.06 | 0.984 / 470 | 1.000 / 396 | 1.000 / 515 | 0.960 / 319 |
| link acks, ack_delay=0.04 ack_timeout_margin=0.15 max_retransmissions=1 timeout_margin=0.12 min_suppression=0.06 playback_window=64 | 0.987 / 450 | 0.967 / 374 | 0.991 / 483 | 0.300 / 313 |
| link acks, ack_delay=0.04 ack_timeout_margin=0.15 max_retransmissions=1 timeout_margin=0.12 min_suppression=0.01 | 0.957 / 455 | 1.000 / 388 | 1.000 / 538 | 0.240 / 299 |

The fourth row was chosen. Its transfer window of 2 became 6, and its holder search per segment, after a
custody audit failed under faults.

## The player

It requests the layers that it expects to download in `safety_factor` times the buffer above `reservoir`.
The starting point has 0.3, a reservoir of 2, and buffers of 4 (live) and 10 (clips).

| cdn | smoke | fr100 | harsh | herd | cache | single |
| --- | --- | --- | --- | --- | --- | --- |
| starting point | 1.000 / 1222 | 0.954 / 402 | 1.000 / 640 | 1.000 / 323 | 0.514 / 606 | 1.000 / 319 |
| safety_factor=0.1 | 1.000 / 1006 | 1.000 / 401 | 1.000 / 472 | 1.000 / 304 | 0.514 / 562 | 0.947 / 305 |
| safety_factor=0.2 | 1.000 / 1163 | 1.000 / 419 | 1.000 / 597 | 1.000 / 314 | 0.489 / 559 | 1.000 / 314 |
| safety_factor=0.5 | 1.000 / 1389 | 0.874 / 385 | 1.000 / 807 | 1.000 / 347 | 0.463 / 537 | 0.947 / 339 |
| safety_factor=0.8 | 1.000 / 1610 | 0.815 / 404 | 1.000 / 949 | 1.000 / 405 | 0.450 / 491 | 0.947 / 378 |
| live_buffer=2.1 | 1.000 / 573 | 1.000 / 366 | 1.000 / 377 | 1.000 / 321 | 0.506 / 630 | 1.000 / 298 |
| live_buffer=3 | 1.000 / 1563 | 0.993 / 420 | 1.000 / 930 | 1.000 / 351 | 0.511 / 581 | 1.000 / 365 |
| live_buffer=5.5 | 1.000 / 704 | 0.993 / 401 | 1.000 / 384 | 1.000 / 309 | 0.477 / 593 | 1.000 / 321 |
| clip_buffer=3 | 1.000 / 1106 | 0.954 / 402 | 1.000 / 640 | 1.000 / 323 | 0.412 / 359 | 1.000 / 319 |
| clip_buffer=4 | 1.000 / 1176 | 0.954 / 402 | 1.000 / 640 | 1.000 / 323 | 0.407 / 473 | 1.000 / 319 |
| clip_buffer=6 | 1.000 / 1229 | 0.954 / 402 | 1.000 / 640 | 1.000 / 323 | 0.489 / 560 | 1.000 / 319 |
| concurrent_fetches=2 | 1.000 / 1133 | 0.000 / 226 | 1.000 / 698 | 1.000 / 334 | 0.511 / 498 | 0.895 / 320 |
| reservoir=0.5 live_buffer=3 clip_buffer=3 | 1.000 / 2239 | 0.470 / 391 | 1.000 / 1212 | 1.000 / 399 | 0.401 / 477 | 0.947 / 373 |

That a longer live buffer lowered the bitrate exposed a bug: the wait for a segment's publication counted
as download time. With that fixed and a reservoir of 0.5:

| cdn | fest | storm1 | fr100 | fr130 | harsh1 | herd1 |
| --- | --- | --- | --- | --- | --- | --- |
| safety_factor=0.1 | 1.000 / 704 | 0.995 / 597 | 1.000 / 421 | 0.924 / 337 | 0.995 / 562 | 0.215 / 305 |
| safety_factor=0.17 | 0.998 / 812 | 0.995 / 687 | 0.993 / 472 | 0.854 / 321 | 0.986 / 626 | 0.975 / 335 |
| safety_factor=0.25 | 0.995 / 937 | 0.996 / 739 | 0.974 / 450 | 0.914 / 324 | 0.972 / 655 | 0.955 / 346 |
| safety_factor=0.4 | 0.997 / 1036 | 0.991 / 795 | 0.921 / 476 | 0.449 / 320 | 0.845 / 655 | 0.965 / 356 |
| safety_factor=0.2 use_batching=1 | 1.000 / 969 | 0.992 / 754 | 0.980 / 475 | 0.869 / 329 | 0.986 / 628 | 0.940 / 310 |
| safety_factor=0.2 live_buffer=3 | 1.000 / 1001 | 0.990 / 713 | 0.980 / 458 | 0.914 / 331 | 0.972 / 763 | 0.985 / 334 |

| ndn | fest | storm |
| --- | --- | --- |
| playback_window=256 safety_factor=0.05 | 0.930 / 391 | 0.943 / 471 |
| playback_window=256 safety_factor=0.1 | 0.902 / 500 | 0.949 / 612 |
| playback_window=256 safety_factor=0.2 | 0.854 / 625 | 0.943 / 825 |
| playback_window=64 safety_factor=0.1 | 0.913 / 462 | 0.943 / 598 |
| playback_window=256 safety_factor=0.1 transfer_window=32 | 0.889 / 517 | 0.949 / 633 |

`cdn` got 0.17 and `ndn` 0.09, both with a live buffer of 3. Store-and-forward (`use_batching`) gains `cdn`
8% on fest and 16% on smoke, but the design specifies cut-through. One more defect: probing before each
burst, a Ridgecast mechanism, used up each connection's turn and took `cdn` to 1 kbit/s on an idle channel.

## Result on fresh seeds

| cdn | fest | storm | smoke | fr100 | harsh | herd | cache | single1 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| seed=23 | 0.980 / 944 | 1.000 / 1343 | 1.000 / 2190 | 0.971 / 408 | 0.991 / 1122 | 0.920 / 371 | 0.994 / 670 | 0.800 / 405 |
| seed=31 | 1.000 / 1007 | 1.000 / 1363 | 1.000 / 2261 | 0.980 / 453 | 1.000 / 1206 | 1.000 / 404 | 1.000 / 774 | 0.889 / 358 |

| ndn | fest | storm | smoke | fr100 | harsh | herd | cache | single1 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| seed=23 | 0.988 / 516 | 0.992 / 562 | 1.000 / 1151 | 0.875 / 352 | 0.991 / 688 | 0.000 / 328 | 1.000 / 598 | 0.700 / 295 |
| seed=31 | 0.994 / 562 | 0.994 / 574 | 1.000 / 1281 | 0.987 / 365 | 1.000 / 794 | 0.370 / 306 | 0.994 / 666 | 1.000 / 297 |

One 250 kB segment over five hops of 2 ms with no driver retries, in seconds of virtual time (mean of five;
`BaselineTest.IsNoSlowerThanNfdOverFiveHops`). On such links `ndn` acknowledges after 5 ms and retransmits
up to five times.

| loss on each hop | 5% | 20% | 40% |
| --- | --- | --- | --- |
| NFD 24.07, real time | 0.36 | 1.31 | 3.31 |
| `ndn` | 0.04 | 0.43 | 1.33 |

## `cdn` becomes a chain of HTTP proxies

Everything above describes `cdn` as the block transport with its mechanisms off, in the `lab` profile. That baseline paid for no
TCP, sent layered video and shared the radio round robin. 95a59ad replaces it with proxies over the model of TCP.

Two cheaper designs were rejected on paper. Layers whose sizes are the differences between renditions would give exact bytes on the
access radio, but a pole would fetch only its largest rendition, not their sum. One stream for each rendition would have
quadrupled custody and tied the baseline to the forwarder's timers.

All figures below are in `field`, with `rendition_kbps` at 255, 570, 890 and 1,930, one seed each. pN is one pole with N viewers and
two feeds; fest is the first 70 s of festival-1000.

| choice, on the base rendition | result |
| --- | --- |
| responses best effort / video, p200 | 0.19 / 1.00. Best effort backs off to 1,023 slots in each fade. |
| backbone video / best effort, jammed-bridge | 0.19 / 0.48 |
| RTS/CTS on access off / on, harsh-radio | 0.51 / 0.998, so it became the profile's default. On p200, 31% of data frames had gone into fades. |
| SYN-ACKs and short responses best effort / video, grandstand | 0.73 / 0.999. They waited up to 10 s behind video. |
| steering off / after a wait of 1 s / of 2 s (chosen), grandstand | 0.999 / 0.91 / 0.999 |
| the same, front-row | 0.00 / 0.16 / 0.16 |

| player, all renditions | fest | p100 | p150 | harsh-radio |
| --- | --- | --- | --- | --- |
| harmonic mean of 4 fetches, factor 0.1 | 0.998 / 1167 | 1.000 / 501 | 0.909 / 409 | 0.992 / 787 |
| the same, never abandoning a download | 0.997 / 1139 | 0.276 / 609 | 0.387 / 426 | 0.718 / 783 |
| harmonic mean of 4, 0.17 | 0.997 / 1268 | 1.000 / 484 | 0.538 / 384 | 0.952 / 793 |
| harmonic mean of 12, 0.17 | 1.000 / 1294 | 1.000 / 620 | 0.866 / 467 | 0.994 / 802 |
| worst of 8, 0.17 | 1.000 / 1098 | 1.000 / 621 | 0.962 / 390 | 1.000 / 758 |
| the same, all renditions as video | 1.000 / 1064 | 1.000 / 800 | 1.000 / 582 | 0.850 / 826 |
| worst of 8, 0.3, short responses as video (chosen) | 0.998 / 1334 | | 0.538 / 463 | 0.996 / 774 |

The factor of 0.3 overreaches on a full pole, but there `--layers` gives the score. A live lead of 4.5 s in place of 3 s took
peak-faults from 0.989 to 0.995 and cost 3% of fest's bitrate.

| with a live lead of 3 s | old `cdn` | new |
| --- | --- | --- |
| fest, 4 layers | 1.000 / 1337 | 0.998 / 1334 |
| narrow-valley, 4 | 1.000 / 1473 | 0.999 / 1576 |
| two-fields, 4 | 1.000 / 1087 | 0.999 / 1198 |
| slow-backbone, 4 (both have 1.000 with 1) | 0.471 / 559 | 0.076 / 166 |
| peak-faults, 2 | 0.998 / 709 | 0.989 / 668 |
| cache-pressure, 1 | 0.231 | 1.000 |
| grandstand, 1 (the new one with access RTS/CTS) | 0.681 | 0.999 |
| layer-herding, 1 | 0.000 | 0.915 |
| jammed-bridge, 1 | 0.468 | 0.697 |

slow-backbone shows the price of independent renditions: a late download is worth nothing, and its replacement is a further object.

`ndn` stays best effort. Video on the backbone took fest from 0.997 to 0.32. On access it took p100 from 0.81 to 0.75, and
layer-herding at scale 0.3 from 0.98 to 0.88.

## The transport between proxies

Behind the page's channel, `cdn` had 0.19 on jammed-bridge, where an earlier trial had 0.89, and fell short of 0.99 on festival-1000 with any second
rendition. A trace of the upstream fetches showed two causes, both in stock TCP.

Under the jam, losses collapsed CUBIC's window and the timeouts doubled until one segment took 5 s over the bridge. The campsite stalls as one,
so a run has either about 0.19 or nearly 1, and each figure is a mean of seeds from 11 on, with one rendition.

| jammed-bridge | seeds | good sessions |
| --- | --- | --- |
| before | 4 | 0.28 |
| a loss does not shrink the window | 4 | 0.46 |
| nor does a timeout | 4 | 0.65 |
| and a live lead of 6 s in place of 4.5 s (8 s: 0.39) | 4 | 0.78 |
| and timeouts of at most 1 / 0.3 / 0.15 / 0.08 s | 6 | 0.49 / 0.93 / 0.79 / 0.19 |
| at most 0.3 s and at least 0.15 s, a SYN timeout of 0.1 s, failover after 0.7 / 1 s (chosen) | 8 | 0.93 / 0.94 |

Added to the fourth row, these made it worse: prefetching the next segment (0.24), responses as video (0.19), requests as video (0.23), a new connection
every 0.3 s in place of a lost SYN (0.41), and failover after 2 s (0.50).

On festival-1000, 312 of 2,322 handshakes between poles timed out, because a fade outlasts the radio's retries of a short frame. Each cost 0.7 s,
and 26 of 29 bad sessions had started late. These are its first 50 s:

| festival-1000 | renditions | good sessions / kbps |
| --- | --- | --- |
| a lost SYN is replaced after 0.7 s / after 0.1 s, seed 11 | 2 | 0.966 / 613, 1.000 / 649 |
| the new transport, safety factor 0.3 / 0.2 (chosen), seeds 11 to 13 | 4 | 0.976 / 1012, 0.998 / 920 |

Linux cannot cap a timeout below 1 s, and even BBR restarts from one frame after a timeout, so this is a transport that a vendor would have to write.
It is not free either: slow-backbone with two renditions has 0.976 where a window that shrinks has 0.991, and the longer lead takes layer-herding from 0.85 to 0.82.

peak-faults had 0.965, and 0.985 without its fault that corrupts half of the frames of 3% of the phones. With Ridgecast those phones are nodes, and with `cdn` they are browsers
whose TCP acknowledgements are lost. No setting of the proxies helps them, so that scenario's comparison is biased by about 0.02.

On fresh seeds, with the chosen values: jammed-bridge 0.998, 1.000 and 0.947 (seeds 31 to 33, one rendition), the whole of festival-1000 0.999 at 1,118 kbps
(seed 31, four renditions), and peak-faults 0.970 (seed 31, one rendition).
