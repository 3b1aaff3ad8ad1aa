# Rates by distance, and what steering pays

**Problem.** Steering moves phones to the edge of a cell, which cost nothing while every phone had one rate. Rule 15 scales a phone's rate with its distance, and rule 17 charges for
asking which poles it hears.

**The baseline for any change of steering.** `ridgecast simulate SCENARIO --seed N --skip-audit` with browsers, and the steering that starts at a load of 0.5:

| seed | edge-rates: good, kbps | main-stage: good, kbps | access data airtime, s |
| --- | --- | --- | --- |
| 101 | 0.9997, 473 | 0.9991, 453 | 876 against 1,077 |
| 102 | 0.9991, 460 | 1.0000, 467 | 899 against 1,095 |
| 103 | 0.9991, 472 | 0.9991, 457 | 887 against 1,071 |

edge-rates is main-stage with the steps 2.0, 1.33, 1.0 and 0.67 at 20, 30, 40 and 50 m. It was expected to be the harder site, and is the easier one: with poles 50 m apart nearly every phone is
within 40 m of its nearest, so only a steered phone is ever slower than before. On seed 101 the poles sent 12,409 requests to move and 171 disassociations, against 30,165 and 1,026. So compare a change of
steering with the first column, and never edge-rates with main-stage. The 18% of airtime that the steps save gives 2% more picture.

**Details that the rules leave open.**

- The last step also applies beyond its distance, and to a phone that has left the channel, as a rate control falls to its lowest rate.
- A pole knows a station's rate only after a unicast to it, as with nl80211's transmit rate. Without steps it reads none, which keeps those runs as they were.
- A beacon report lists its poles by address. Nearest first would reveal more than the rounded distances.
- A real report has a signal strength, which a body in the way changes by more than a 10 m step does. The rule is kinder than real air there.
