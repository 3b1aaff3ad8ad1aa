# A pole's CPU is a capacity

**Problem.** On 6.4% of a core, a pole relayed all four layers of eight feeds while its pages could not start: 62 to 84 of 200 sessions were good, and 0 at 1cce79a.

**The signal.** CPU time says nothing without the process's share of the core, which it cannot know. A timer's lateness says little too: the loop runs its timers before each
handler, so in a saturated simulation they were mostly under 50 ms late. The signal is therefore the part of each busy period beyond 200 ms (`BacklogMeter`).
An integrator turns it into a mean layer limit. Its reserve absorbs one stall of under 1 s, so that a noisy host lowers nothing.

## Real daemons

`bench/pole/pole_load.py --duration-s 30`, three alternating runs on an idle host:

| | 1cce79a | 6a186277 |
| --- | --- | --- |
| 6.4%: good; frozen | 0, 0, 0; 173 to 188 | 200, 200, 185; 0 |
| 6.4%: CPU used, %; relayed layers | 6.5; 1.2, by accident | 4.5 to 5.0; 1.4 to 1.7 |
| 3.4%: started; frozen; good | 30, 26; 30, 1; 0, 25 (one run's clients failed) | 200, 191, 200; 2, 23, 15; 47, 7, 7 |

At 3.4% the wave of arrivals alone saturates the loop: each page opens ten connections. So most pages are refused, and are admitted after the wave.

**The first design collapsed.** It closed admission as soon as the level reached its minimum, ended sessions after 5 s of saturation, and regrew by 5% a second. On a host with 25% steal
time it shed down to 13 viewers, 12 of them frozen, because shedding does nothing against the cost of arrivals. With the capacity held at 90% of the sessions or more, faster regrowth and thumbnails
refused, 118 played there and 4 froze.

## Simulation

One pole and 150 browsers that arrive in 20 s. Cells are sessions that play / that stall, on seeds 1 to 3.
`F`, `S` and `L` are the shares of time behind at which admission stops, resumes, and ends sessions.

| design | 1 feed, 3.5% | 1 feed, 2% | 8 feeds, 4.5% | 8 feeds, 3% |
| --- | --- | --- | --- | --- |
| no controller | 114-116 / 3-19 | 67-71 / 54-59 | 94-96 / 40-59 | 47-49 / 39-41 |
| F 0.7, S 0.5, 2 layers a second | 88-104 / 0 | 44-52 / 4-18 | 60-86 / 0-3 | 27-50 / 0-46 |
| F 0.9, S 0.8 | 115-116 / 0-3 | 58-59 / 22-28 | 92-95 / 1-11 | 36-41 / 0-7 |
| F 0.85, S 0.8, 4 layers a second | 112-114 / 0-1 | 58 / 9-21 | 92-93 / 0-1 | 39-55 / 1-51 |
| that, L 0.96, growth only while not behind (seeds 1 to 5) | 111-117 / 4-35 | 55-60 / 13-28 | 89-94 / 1-17 | 35-62 / 1-61 |
| **F 0.75, S 0.7, L 0.98** (seeds 1 to 5) | 103-111 / 0 | 50-53 / 3-17 | 73-90 / 0-1 | 33-78 / 0-75 |

- I expected the controller to win everywhere. With one feed at 3.5%, no controller has 94 to 112 good sessions against 70 to 99, because the cell already measures a slow CPU as a slow radio and refuses nobody early.
- The fourth row looked best on three seeds, and stalled 68 sessions on seeds 4 and 5. It ended sessions only when timers or the response queue were late, and late fetches show in neither.
- The last column still collapses on two seeds of five. That pole is also the only custodian of eight cameras, and nothing sheds custody. That is my reading; it was not isolated.
- The model's costs were guessed from a profile and then compared: 5.7% where the real pole used 4.7% when short, and 10.5% where it used 16.6% with a whole core. A loop that is behind works in larger batches.

**Thinning** came after these figures. Admission then counted thinned rates and the controller full ones, so its floor of 90% rose with each viewer: all 150 played and 21 to 35 stalled. Both now count thinned rates.

## Shedding transfers, and ending sessions only when it helps

**The real pole froze its own viewers.** On 3.4% of a core, 32 of the 34 admitted sessions froze, although each segment had met a buffer of 5 s. Arrivals and 380 refusals a second kept the loop 98% behind, so it ended session after session, to no effect.
It now ends one only while segments also reach playing browsers with little buffer.

**The simulated pole was frozen by custody.** That rule alone made the last column above worse, so the reading there was right: the cameras' top layers took the CPU.
From the level at which capture stops, `FetchQueue` now starts one fetch of top layers or repair in 5 s, each face accepts one transfer in 5 s, and a local download waits. I first exempted the whole hand-over, which changed nothing; only its base layer is exempt now.

Sessions that play / that stall, of 150, on seeds 1 to 5. The rows after the first also have a few other changes to the cell.

| design | 1 feed, 2% | 8 feeds, 4.5% | 8 feeds, 3% | 8 feeds, 2% |
| --- | --- | --- | --- | --- |
| 38ae53e0 | 79-86 / 1-7 | 144-150 / 2-24 | 36-70 / 1-59 | 1-3 / 0-3 |
| sessions end only with low buffers | 76-81 / 1-7 | 137-150 / 1-28 | 40-58 / 2-50 | 0-2 / 0-1 |
| also transfers yield while a browser is admitted | 86-93 / 0-9 | 150 / 0-1 | 114-132 / 1-5 | 75-81 / 23-55 |
| **also above 70% with no browser** | 86-93 / 0-9 | 150 / 0-1 | 122-131 / 0-4 | 71-76 / 5-39 |

On real daemons at 3.4%, all 200 pages played and none froze, in three runs on an idle host. On the busy one, 169 and 200 played and none froze, where 38ae53e0 had 38 and 133, of which 32 and 13 froze.

**It does not hold at every share.** At 2%, the stalls that I read were nearly all of viewers admitted in the first 10 s of the wave, before the controller's average of 3 s has closed admission and its backlog has drained.
At 1.7% the real benchmark's clients end with an error, before and after this change, so there is no figure. Pacing admissions from the first lowered ceiling is the next thing to try.

## Another attempt at 2% of a core

The same simulation, on seeds 1 to 3. Cells are sessions that play / that stall / that are good, of 150. ca6408ad has the variants. **None was kept.**

| design | 1 feed, 2% | 8 feeds, 2% | 8 feeds, 3% | 8 feeds, 4.5% |
| --- | --- | --- | --- | --- |
| **as released** | 87-93 / 2-6 / 59-64 | 69-76 / 33-41 / 0-1 | 110-121 / 0-1 / 46-82 | 150 / 0 / 141-150 |
| admissions are paced from when the level is below 1 | 84-95 / 0-15 / 26-55 | 67-75 / 14-26 / 3-16 | 112-125 / 0-2 / 43-47 | 150 / 0 / 75-144 |
| that, with 0.4 of the growth | 86-94 / 15-41 / 18-27 | 61-68 / 10-24 / 1-6 | 109-121 / 0-4 / 13-27 | 150 / 0-1 / 32-99 |
| admission stops at 45% behind, in place of 75% | 58-61 / 1-4 / 32-42 | 50-60 / 26-47 / 1-3 | 68-101 / 0-7 / 22-40 | 148-150 / 0 / 97-112 |
| the capacity grows only while no buffer is low | 86-89 / 1-5 / 48-60 | 56-70 / 33-44 / 0-1 | 112-118 / 0-2 / 29-64 | 150 / 0 / 137-150 |
| transfers yield below level 1, also with no browser | as released | 73-75 / 1-17 / 28-53 | 111-128 / 0-1 / 90-95 | 150 / 0-1 / 134-150 |

- **Pacing, the step that the last section proposed, loses more good sessions than it saves,** because a refused page starts late. Even half as many viewers stall as often, so their number is not the cause.
- With eight feeds the pole is already behind before the first page comes, from taking eight cameras' top layers into custody. In the paced run that I read, every stall began 6 to 11 s after the first tap, and none in the 39 s after that.
  The last row confirms it: with no such backlog, most of the stalls go.
- **What stands in the way** is the price of that row. A pole cannot know that viewers are about to come, so every pole that a download or a repair saturates would then slow to one segment in 5 s until its level has recovered,
  which takes 5 s each time. That cost was not measured. The next step is to bound the transfers in flight by the time that the loop needs for them, so that they can stop within a second.
