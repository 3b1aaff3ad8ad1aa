# What limits `export` over the mesh

`export --copy` across 10 hops ran at 4.4 MB/s, and the aim was 14. The suspected cause was that it fetches 4 segments at a time. **That is only a small part: one path cannot carry it, and [four origins at once](#several-origins-at-once) do.**

**Method.** `ridgecast emulate` on 3 cores: an idle chain of 13 poles 70 m apart, with the default backbone (400 Mbit/s, 5 to 40% loss), `relays.cache_mb = 32`, and four clips of 77 MB in custody on poles 0 to 2.
The clips were exported in turn, so that no cache had the next one. The window came from an environment variable, and the sizes alternated. *Busy* is the busy share of the channel at the path's middle pole.

| hops | window | MB/s in each run | busy |
| --- | --- | --- | --- |
| 1 | 4 | 22.6, 24.0, 21.3 | 0.63 to 0.70 |
| 1 | 16 | 24.0, 25.0, 23.3 | 0.67 to 0.72 |
| 3 | 4 | 6.6, 5.6, 5.5, 5.7, 4.9 | 0.52 to 0.64 |
| 3 | 6 | 5.0, 4.8 | 0.51 |
| 3 | 8 | 7.8, 4.8, 5.4 | 0.52 to 0.74 |
| 3 | 16 | 5.3, 5.0, 5.2 | 0.50 to 0.53 |
| 10 | 4 | 3.8, 3.7, 4.4 | 0.36 to 0.45 |
| 10 | 6 | 5.2, 4.8 | 0.51 to 0.55 |
| 10 | 8 | 6.0, 4.7, 4.8 | 0.48 to 0.61 |
| 10 | 16 | 5.8, 5.8, 5.8 | 0.57 to 0.59 |

**The limit.** In every run of 3 or 10 hops, the rate is 9 to 10.6 MB/s times the busy share. A pole shares its channel with both neighbours, so this chain carries about 10 MB/s when saturated, and 8 at the
`target_load` of 0.8. 14 MB/s needs paths that share no channel, which means custodians in different directions from the exporting node, or a second backbone radio.

**What holds it at half.** With any window from 6 up, the busy share is mostly 0.5 to 0.6. From reading, not from an experiment: `compute_transfer_share` allows only `transfer_load` (0.4) plus
`min_transfer_share` when it sees busy time that its neighbours' transfers do not explain, or a price above 0. That rule protects viewers whose reports cannot get out.

**Why the window stays at 4.** A window of 16 gains 45% at 10 hops and 6% at one, and loses 9% at three. It would also let four exports take all 64 control connections, and on a slow path make 16 fetches urgent
at once. Its effect on viewers was not measured. It is worth doing after the transfer share, as a window that grows only while fetches take under 2 s.

**A wrong measurement.** With the default cache of 256 MiB, the first sweep gave 34 and 122 MB/s for clips that poles on the path had cached.

## Several origins at once

**The limit.** A sender moves about 41 MB for each second of airtime on these links. Each hop of a chain shares its channel with two others, so one path has at most 41 × 0.8 / 3 = 11 MB/s before retries.
Paths from different directions share only the channel of the exporting pole, which hears the last two hops of each: 41 × 0.8 / 2 = 16 MB/s, and a little more where two opposite second hops overlap in time.

**Method.** `ridgecast emulate` on 2 shared cores: an idle cross with four arms of five poles 70 m apart, `relays.cache_mb = 8`, a clip of 37 MB in custody on the last three poles of each arm, and one `get --raw` for each clip at the centre.

| clips at once | MB/s in each run |
| --- | --- |
| 1 | 7.8, 7.9 |
| 2, from opposite arms | 11.3, 14.8 |
| 4 | 16.0, 16.4, 16.7 |

So `export --all --copy` runs four origins at once. With clips of 62 MB of real video, and alternating with 38ae53e0, the whole command ran at 13.5, 15.6 and 16.3 MB/s against 7.6, 7.9 and 7.1.
The three custodians of one stream stand together, and fetching from all of them would gain nothing. A single name, and an archive from a corner of the site, stay at one path's rate.

Repair on slow cards does not share this cause. Its limit is [the card](custody-by-ranges.md#repair), to which SQLite writes each byte twice.
