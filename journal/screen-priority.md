# A screen's priority is a bid

A screen beside a full pole got the base layer, like every phone. The allocation already ranks layers by their bids and passes what is left upstream, so priority needs no new message: a pole adds 100,000 to the bids of the enhancement layers.

- **The base layer's bid stays.** Each hop also takes it for the number of viewers, which sets the price and the order of base layers.
- **No ceiling on the access radio.** The controller adds no layer to a queue that base layers have nearly filled, whatever it bids. The gateway's check of spare bytes before each send protects base layers anyway. The two were not measured apart.
- **No credential on `/channel`.** The screen's poll for its stage is authenticated already, so it marks the client's address. The attendee's page and the channel are unchanged.

Four poles in a line, three feeds, a screen from 10 s and a crowd from 25 to 35 s at the last pole; 100 s. Scenarios have no key for a screen yet, so the simulated gateway was patched to call `prioritize_stream()` every 3 s for that one client, as its poll does.

| phones | seed | screen's kbps without; with | its layers at the end | crowd's kbps without; with | crowd's good sessions without; with |
| --- | --- | --- | --- | --- | --- |
| 175 | 1 | 923; 2,724 | 1; 4 | 367; 355 | 1; 1 |
| 175 | 2 | 790; 2,407 | 1; 4 | 355; 345 | 0.994; 1 |
| 175 | 3 | 1,133; 2,544 | 2; 4 | 366; 340 | 1; 1 |
| 200 | 1 | 836; 2,254 | 1; 4 | 316; 315 | 1; 1 |
| 200 | 2 | 927; 2,426 | 1; 4 | 312; 310 | 1; 1 |
| 200 | 3 | 837; 2,364 | 1; 4 | 314; 315 | 1; 1 |

The means include the 20 s before the crowd. With priority, what is missing from 3,000 is nearly all in the 3 to 8 segments during which the crowd fills its buffers.
