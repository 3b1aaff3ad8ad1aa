# Counting good sessions on a real site

**Problem.** Only the simulator knew `good_session_ratio`. A session spans poles (4,152 departures of 800 phones on migrating-crowd), a playing page
is silent, and a ping costs a tenth of a base layer's airtime.

**Chosen: the page carries its whole outcome,** in about 27 bytes of each existing message. A pole counts a running session only while its page is connected,
so a roam needs no hand-over. **Considered, not built:** counters of sessions that start and turn bad. A page finds a roam by sending into a dead connection,
so it cannot know what the old pole has counted.

| run, with simulated pages that send the outcome | map | summary.json |
| --- | --- | --- |
| festival-full, seed 401 | 0.9973 | 0.9966 |
| migrating-crowd, seed 1 | 0.9929 | 0.9918 |
| grandstand, seed 1 | 0.9822 | 0.9822 |
| main-stage-failure, seed 1 | 0.9881 | 0.9882 |
| basic-drivers, seed 1 | 0.9962 | 0.9981 |
| 12 poles with refusals and a cut-off camera, 150 s, seed 1 | 0.7571 | 0.7506 |
| the same for 280 s, seeds 1 and 2 | 0.7577, 0.7798 | 0.7568, 0.7769 |

The summary omits sessions that began in the last 10 s and the map does not. In the 150 s run one stage differed by 0.011, so the test runs for 280 s.

**Wrong guess: a pole knows the live delay.** It found 0.5% of the sessions late where the checker found 4.1%. Nearly all of those also froze, so the
verdict holds, but the separate count was removed.

**Wrong guess: a `pagehide` with `persisted` can be ignored.** A viewer who navigated away in Chromium then vanished from the counts.

**Not solved.** Refusals at association appear as slow starts. Viewers between two poles are missing: 753 of 800 on migrating-crowd.

**Airtime.** With nine stages in each report, telemetry adds 0.83% (centre) to 1.39% (corner) at the worst pole; with none, 0.84% to 1.40%.

**Found only on 400 real daemons:** the header said 58 watching beside a table with 29 viewers. A pole added its browsers to the transport's estimate, which had
come to include them. The unit test had injected that count, and the map's test used a mock, so neither could fail. `AudienceTest` now sums the poles' reports.
That run also had 29 `loss` alerts at sound poles. Its host was overloaded (a lag of 303 ms), and the same site has none in the simulator.
