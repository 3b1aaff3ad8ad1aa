# Measuring the browser that we ship

**Problem.** The simulated browser was told of a roam within 50 ms, never dozed, started each response with a window of 64 frames, always found a pole
with room, and made none of the page's own requests. A rough trial of a faithful model took festival-full from 0.97 good sessions to 0.68.

**Result.** Commit 91a0309 gives 0.679 on festival-full, 0.56 on replay-storm (trial: 0.53) and 0.13 on main-stage (trial: 0.17), with the product
unchanged. [against-the-reference.md](against-the-reference.md) has the table. On jammed-bridge, turning power save off alone gave 0.54 against 0.43,
so dozing is not the only cause there. We did not separate the other changes.

## Decisions

| question | choice | why not the other way |
| --- | --- | --- |
| Where do a dozing phone's frames wait? | The radio holds the first aggregates and tells the kernel model, whose sockets for that phone then skip their turns. | If they counted in the short hardware queue, one dozing phone would block all. If all were released into the 256-frame queue at a beacon, it would drop frames that mac80211 keeps in its queue for each station. |
| Does TCP retransmit held frames? | No. | Linux retransmits nothing that is still in the host's queues, and undoes the timeout when the original is acknowledged. |
| Is a departed phone dozing? | It keeps the state in which it left. | Treating it as dozing after 200 ms would spare the old pole all failed attempts, which a real one makes. |
| When does a phone wake? | When its frame arrives at the pole. | The pole cannot know earlier. |
| How do hostapd's commands reach the radio? | As frames on the node's own path. | A side channel needed separate code in the simulator and the emulator, and lost the order against data frames. |
| Are frames out of order a loss? | Only after 30 ms or a round trip. | The radio model has no block acknowledgement buffer, so Linux's own rule would halve the window at most aggregates. |
| Are off-site viewers browsers in `field`? | No, unless the group says so. | `--client` applies only on site, so there would be no way back to nodes. |

## Wrong guesses

- The first version let a woken phone transmit at once, as any radio with an ended countdown does. All phones of one beacon then collided: 58% of the
  wake frames on a pole with 200 viewers. The beacon itself occupies the channel, so they now draw a backoff. On main-stage 24% still collide.
- We first took 0 good sessions of 200 on one pole for a bug in the model. The channel was 40% busy while the gateway refused viewers: its window was
  full of responses to dozing phones, as the trial had found.

## What the reference's page left out

Its thumbnails were six files of 9 kB that the pole had at hand, while a real thumbnail also fetches a base layer over the backbone. Its catalogue entries were
280 bytes each. These sizes, and 1,200 bytes for the initialisation segment, are estimates; the other files had their built, gzipped sizes.
