# Overhearing in the radio model

**Problem.** A backbone that shares unicasts between neighbours needs a model of what a monitor interface captures (rule 14). The busiest pole
captures thousands of frames a second, on up to 1,024 poles, and runs that use no capture must keep their histories.

## Choices

| question | chosen | rejected |
| --- | --- | --- |
| The overhearer's fades | Those of the sender's own link to it, sampled with a separate random stream | A second fade process. It would leave every other draw untouched even with capture on, but a pole that missed an aggregate in a fade would then be repaired 5 ms later over a link that is in no fade. That is kinder than the rule. |
| CTS and acknowledgements | A list for each channel, kept only while a filter is set | Putting them in each transmission's list of interferers, as the prototype does. The conflict radius grows from 220 to 310 m for every transmission, captured or not. |
| Delivery | One copy of each frame for all overhearers, and a 64-bit mask for each | A batch for each overhearer: about four copies of each frame. |
| The filter | Senders, and prefixes of the frame's header fields | Message types or stream identifiers, which would put the link protocol into the device. A predicate, which no kernel can run. |
| Retries | Delivered again | The prototype drops a frame that the pole already has. A monitor interface does not, and the daemon pays for each copy. |

The rule leaves three details open. The CTS lasts from 68 to 112 µs of its handshake, and the acknowledgement is the last 44 µs of its
transmission, both as in the prototype. An addressee that is in range and running acknowledges even if it lost every frame, as rule 1 charges.

## Against the prototype

The packet-level prototype ran its best design (coded repair, 64-packet blocks, staggered cameras) at 2,000 kbps under the losses of rule 14. It logged its pole positions and
every frame that a host queued. That trace, of 3.7 million data frames, was replayed into this model with all filters open. The link losses are drawn anew.

| overheard data frames for each one delivered to its addressee | seed 1 | 2 | 3 |
| --- | --- | --- | --- |
| prototype | 4.32 | 4.31 | 4.30 |
| model | 4.15 | 4.18 | 4.13 |
| model, if only unicasts with a handshake are acknowledged | 4.23 | 4.26 | 4.22 |
| busiest pole, frames a second: prototype / model | 4,322 / 4,111 | 4,186 / 4,349 | 4,338 / 4,262 |

The model captures 4% less. Half of that is the acknowledgements of short unicasts, which the rule counts and the prototype omits. The other half was not traced; the replay has no feedback, so
its transmissions overlap differently. Expect the prototype's gain to be slightly optimistic.

## Cost

The replay took 2.1, 2.2 and 2.2 CPU-seconds with capture, and 1.4, 1.3 and 1.2 without: 60 ns for each of 15 million captured frames, or 0.04 CPU-seconds for each second of 400 poles.

`capture_bench scenarios/festival-full.toml DIR 50` with every filter open captured 26 million frames, and up to 10,528 a second at one pole. Side by side on a busy host it took
138.7 CPU-seconds, against 135.0 with no filter. An earlier pair, run one after the other, gave 166 and 127: that was the host's changing load. What a node does with the frames is not in these figures.

With no filter, the events of smoke, single-radio and main-stage are byte-identical to those before the change.

No node sets a filter yet, so no test captures in `emulate` from end to end. With a temporary open filter on each pole, the daemons of smoke each captured 26,000 to 62,000 frames in a valid run.

## Where the rule differs from real air

- The loss for distance depends only on the ratio of distances. An addressee 10 m away makes a pole at 32 m deaf, although a real sender is already at its highest rate there and the signal has margin to spare. Trees will learn to address their farthest child.
- It applies on top of a mean loss that ignores distance, so a nearer overhearer gains nothing.
