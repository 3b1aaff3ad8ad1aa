# The field profile: RTS/CTS, access categories and stations

**Problem.** The earlier figures assumed phones that never sleep, hear each other and change pole at once, and radios with
neither RTS/CTS nor priorities. Commit c3227bd adds rules 9 to 11 and makes them the default. With `--profile lab`, smoke
kept its bit rate and airtime figures.

## What each radio feature gives by itself

Good sessions and kbps on 25502b2, before the forwarder was rebuilt: the first 80 s, seed 1, one run each, the rest of the
`field` profile unchanged. RTS/CTS is 500 bytes on both radios. `cdn` is at its best layer count.

| site, strategy | neither | RTS/CTS | categories | both |
| --- | --- | --- | --- | --- |
| festival-1000, nodes | 1.000, 1,172 | 1.000, 1,346 | 1.000, 1,172 | 1.000, 1,346 |
| festival-1000, browsers | 1.000, 1,177 | 0.975, 1,374 | 1.000, 1,177 | 0.975, 1,374 |
| festival-1000, `ndn` | 0.980, 559 | 0.996, 650 | 0.980, 559 | 0.996, 650 |
| festival-1000, `cdn` | 0.994, 1,169 | 0.996, 1,359 | 0.997, 1,129 | 0.999, 1,341 |
| harsh-radio, nodes | 1.000, 665 | 1.000, 717 | 1.000, 665 | 1.000, 717 |
| harsh-radio, browsers | 0.579, 524 | 0.416, 548 | 0.579, 524 | 0.416, 548 |
| harsh-radio, `ndn` | 0.280, 345 | 0.488, 383 | 0.280, 345 | 0.488, 383 |
| harsh-radio, `cdn` | 0.895, 296 | 0.986, 298 | 0.507, 643 | 1.000, 736 |

On festival-1000, RTS/CTS gives every strategy 15 to 17%, so it moves no ratio. Only `cdn` marked its frames at that commit. Marking
alone made it worse on harsh-radio, and marking with RTS/CTS much better. That forwarder's browsers lost good sessions with RTS/CTS.

## Choices where the rules leave room

- **When a handshake is decided.** Deciding as the RTS starts would let the first of two radios in one slot succeed. Deciding at its
  real end needs a duration that the rule does not give. It is decided one slot after the start, so both fail. The calibration row is within 1.1%.
- **Silence is not busy time.** Drivers differ on this, so a node gets the weaker signal.
- **The loser of a tie between categories** draws a new backoff. If it kept zero slots, it would often beat the winner's next frame.
- **Publishers** have RTS/CTS and categories, because they run the same Linux as poles.
- **`rendition_kbps` scales with `layer_kbps`** unless it is set. A fixed default would credit a 255 kbps rendition with a 2,000 kbps base layer.
- **The history records each phone's pole.** With full poles and steering, the checker can no longer derive it from positions.

## The margin scenarios had to be recalibrated

We expected RTS/CTS to cost capacity at 12 Mbit/s. It raised the base rate that leaves 10% spare: from 1,900 to 2,123 kbps on the chain,
and from 1,143 to 1,937 beside a hidden flow, where the forwarder of the time then stalled. The short path with 40% loss came to fit as
well, so longer-path now has 50% there.

## Generated sites

Screening must not see the product, so `site_demand` runs the real association and fault code with no nodes. The earlier roofline read
`sessions.csv`, where a viewer's pole depends on when it stalled. It also used one variable for what a pole receives and what its viewers
play, so a cell full of browsers would have limited every pole behind it.

Drawing a whole new site after each rejection would favour small, fast sites with few browsers and no dead pole. A seed therefore fixes those
properties first. Seeds 1 to 100 needed 136 rejections (at most 12 for one seed), have 22 to 190 poles and 114 to 2,677 viewers, and keep
52 faults with dead poles, 44 jams and 43 lossy areas. Seeds 3 to 8 were run while the script was written; do not report on them.
