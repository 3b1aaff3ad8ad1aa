# The limiting hop is found by asking the path

A pole's report has its lowest and highest ceiling, but no feed and no parent, so the map could not say why one feed was poor at one pole.

| design | result |
| --- | --- |
| each report lists every feed's parent and ceiling | rejected on paper: reports are up to 80 s old on 400 poles, and are already trimmed to fit a datagram |
| each ceiling message carries the hop that lowered it | rejected on paper: it adds bytes to the main job's messages, and names the wrong hop, as below |
| **the operator's pole asks one node after another (chosen)** | no cost unless somebody asks, and it reads only the ceiling and the channel's measurements |

**The first hop with a lower ceiling is not the limit.** With a 0.4 Mbit/s tunnel as the second of three hops, the ceilings from the camera on were 4, 1, 1, 1: the first hop was idle, and had one layer because nobody bid for more.
So every hop that delivers no more than the last pole gets is a candidate, and the busiest or lossiest is named.

**Wrong guesses.**

- A jam was expected to be located at a hop of its own pole. On five seeds of five the trace named the hop into the pole before it, which lost 65-74% of its broadcasts: that receiver is in the jam and its sender is not. The test now accepts the hops that the jam reaches.
- A wire reports no busy time, so a full tunnel read as 0%. The sender's own transmit time is used as well.
- `select_next_hop()` marks a stream as carried, so a trace that used it would have advertised a tree. It has a read-only twin.

The log of alerts records only while a pole collects. Collecting all the time would cost every site 0.8-1.3% of the worst pole's channel for each such pole.
