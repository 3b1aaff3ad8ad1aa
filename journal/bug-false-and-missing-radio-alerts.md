# The map's radio alerts could be false or missing

A model that read the documented limits at 82b5ee6 listed four kinds. The figures are seconds with an alert, from replaying the reports of `alert_bench` runs through each rule.

## A pole on the same access channel counted as interference: fixed

Reports now have the channel. Three seeds of harsh-radio, each with two jams of 50%:

| the busy time is explained by | false | at a jammed pole |
| --- | --- | --- |
| the pole's own frames (before) | 218 | 68 |
| those of neighbours on its channel too | 3 | 47 |
| the same, but no more than each neighbour's own busy time (chosen) | 3 | 59 |
| the same within two hops | 3 | 35 |

Wrong guess: count a neighbour only if its busy time shows that it senses this pole. Transmit times are estimates that exceed a full cell's busy time, so the false alerts stayed.

## Traffic hid a jam of the backbone: mostly fixed

The rule took 1.5 times all frames within two hops for the mesh's own. That is twice the real busy time on single-radio, and too little on open-field, whose poles interfere to 275 m.

| factors within 1, 2 and 6 hops | single-radio, 3 jams of 20 s | jammed-bridge | layer-herding | false, on open-field |
| --- | --- | --- | --- | --- |
| 1.5 within 2 (before) | 0, 0, 0 | 0 | 0 | 55 |
| 0.7 within 2 | 19, 18, 17 | 15 | 41 | 56 |
| 1.5, 0.7, 0.3 (chosen) | 16, 18, 10 | 15 | 0 | 0 |

The second row would also blame a jammer on a small site whose poles all sense each other. The chosen one raises no false alert on eight other scenarios either, but its factors were picked on these runs. It still misses the
40% jam of layer-herding, where the neighbours' own frames could explain the busy time.

## `loss` at a sound pole: not fixed

On festival-1000, seeds 401 to 403, four sound poles had it for 2 to 6 s. They did lose 64 to 73% of broadcasts and half of their unicasts, against 72 to 74% at the faulty pole, which was named after 7 or 8 s. Only the duration separates them, and
waiting 7 s more would miss the target of 10 s in every run. [Earlier attempts](valley-map-alerts.md) at other thresholds failed too. The alert now names collisions as a possible cause on a busy channel.

One true alert outlasted its fault by 55 s, on a report that the collector never replaced. It now asks such a pole again every 20 s.

## A dead pole among dead ones shows as cut off: cannot be fixed

No running node has a link to it, so every packet that reaches the map is the same whether it runs or not. The map says that it may be running.

**Test.** `tests/telemetry/alerts_test.cpp`. The repeated request shows only on a site whose pass takes longer than 20 s, in `alert_bench`.
