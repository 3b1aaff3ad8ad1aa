# A live feed follows the wall clock, or says how late it is

## The problem

Four scripts on real processes showed one fault: nothing compared a live source's timestamps with real time.

| source | before | after |
| --- | --- | --- |
| audio clock at 90%, 420 s | 149 s silent, all from 271 s on | sound throughout, padded by the missing 10% |
| pipe that stalls for 20 s | newest picture 16.5 s old, 34 s later | 0.5 s |
| one slide every 10 s, with sound | page stalled 6.6 of 60 s; wrong slide for 4.0 s | 0.0 s; 0.0 s |
| 15 pictures a second stamped as 30 | page frozen 17.5 of 40 s, no notice | 0.0 s, and a warning with the delay |
| 59.94 fps with millisecond timestamps | 56 uneven steps in 60 s | within the script's limit of 10 |

These are single runs. A starved encoder had one warning with no figure, and the operator saw nothing.

## The design

`FeedClock` reads no clock, so `feed_clock_test.cpp` runs modelled senders through the real `Timeline` in virtual time. It replaces `OutageTimer` and the encoder's overload check.

- **The sound follows the pictures** (`TrackAligner`). The skew is sampled where a picture follows audio in the input. That order is the sender's, so a congested network, a burst or a
  starved host cannot change it, and it works for a sender at 12 times real time.
- **The pictures follow the wall clock**, by 0.4% if there is sound, and without limit if there is none.
- **A frame that arrives in padding is moved, not dropped.** The first seven are moved singly, because a decoder holds frames through a pause. The eighth shifts its track.
- **The rest is measured** (`SourceDelayMeter`, `SegmentTiming`) and goes to the crew and, with each segment, to the daemon and its telemetry.
- **Packets are read on their own thread** (`PacketBuffer`). Before, a slow encoder blocked the reader: arrival times then measured the encoder, a source without sound would have been stretched
  onto an overloaded host, and SRT, RTP and V4L2 drop what is not read.

Each change by itself: the pipe's delay came only from pacing by the feed's frames, slate included; `PipePacer` counts the source's. The slides needed the 1.5 s timeout (it was 6 s) against the stall, and
one decoder thread against the wrong slide, since a second thread holds one picture. `TimestampSmoother` alone removes the judder.

**A starved encoder** uses its fastest speeds for a segment that starts while over 1 s of pictures is queued. For 30 s of `cockatoo.mp4` (720p, `standard`) on one core, in alternating runs:

| encoder | wall time, s | delay |
| --- | --- | --- |
| fixed speeds | 38.1, 37.4, 37.4 | grows without limit |
| fastest if the worker's own queue is long (one run) | 33.9 | over 5 s: with three workers, that queue fills only when the feed is 6 s behind |
| fastest if all queues together are long | 31.9, 31.9, 31.3 | 1.5 to 4.0 s in its notices |

The loss of quality in those segments was not measured.

Timing is recorded when both tracks pass a boundary, in `record_complete_segments()`. Parts of a segment need only a shorter step there.

## Options that were rejected without being built

| option | why not |
| --- | --- |
| Stamp frames with their arrival time | Jitter and bursts would drop and repeat pictures, and a file in a pipe has no useful arrival times. |
| Follow the median of the three clocks | A fast video clock, or any burst, would drop pictures. |
| Compare each track's lowest lag behind the wall clock | For a file in a pipe the difference is the container's interleaving, not a drift. |
| Correct any skew over 0.15 s | A constant-rate MPEG-TS multiplexer moves video by up to 1 s against audio, with correct timestamps. So the tight tolerance starts only after a source has exceeded 1 s. |
| Pad a slow source that has sound | A slow link looks the same as two slow clocks, and its recording would be chopped for good. It is reported instead. |
| Shift a track for its first late frame, and give the shift back at the next gap | It leaves an error of one chunk after each ordinary pause. |
| Hysteresis at the frame selection's threshold, against the judder | It helps only where the rates have a ratio of 2. A least-squares line through the timestamps serves every rate. |

## What the tests found

| symptom | cause |
| --- | --- |
| With an audio clock at 110%, the feed ran 3.9 s ahead in 40 s | Cutting the sound looked like a backward step of its timestamps, which delays both tracks. That check now ignores the clock's corrections. |
| After a pause of 1.3 s with a stopped audio clock, the tracks stayed 1.3 s apart | The pause counted as the container's chunk length, and so as tolerance. The tolerance now comes from the current window, and the chunk length decays. |
| One of 600 pictures was lost at half speed | I blamed the 100 ms tolerance for late frames, which was only a part. The padding is rounded to whole frames, and the picture went to the unrounded time. |
| A source without sound was "8.8 s late" at its start | FLV and MPEG-TS declare no tracks, so the first segments wait for audio. That wait no longer counts. |

## Regressions that a comparison with the earlier code found

The same 30 s, with a flash and a tone every 3 s and correct timestamps, went through both versions in about 80 ways: containers, pipes, SRT, RTMP, bursts, stalls and frame rates. These are single runs on loaded cores.
The earlier code shifted no track in any of them.

| source | with the first `FeedClock` | cause | now |
| --- | --- | --- | --- |
| fragmented MP4, with fragments of 5 s after twelve of 0.5 s | 4.4 s inserted, tracks up to 1.1 s apart | The timeout was four times the longest fragment so far, and a fragment that exceeded it never raised it | MP4 keeps the wait of 6 s; exact |
| 2 pictures a second that start 15 s behind the sound, from x264's look-ahead, and catch up | sound shifted by 14.4 s | Any change of the first skew counted as a clock's error | A skew between the first one and zero is accepted; exact |
| 2 pictures a second, of which a decoder holds four (in virtual time) | pictures 0.47 s late | The held pictures took longer than the timeout of 1.5 s | The timeout includes them, down to one picture a second; exact |
| no sound, and a stall that starts at 1 of 16 positions in a window | 2 s of repeated pictures after a stall of 2.5 s | The burst's first frame was a window by itself, and looked like a slow clock | Two windows in a row must have a deficit; none |
| a raw H.264 file in a live pipe | 30 s published in 6 s | Only packets with a timestamp were paced | Their durations are summed and paced |
| bursts of 4 s | a warning and a recovery every 4 s | The last segment of each burst is on time | A recovery takes three segments; one warning |

Accepting the smaller skew while a correction is in force was wrong: it kept audio that is always 8 s late from returning to its timestamps after the first padding.

One decoder thread was also too few for HEVC: 2 s of 1080p60 with 10 bits at 12 Mbit/s took 1.6 and 1.8 CPU-seconds. HEVC, and a source whose size the probe has not learned, get two again.

One difference remains. Pictures that ffmpeg's multiplexer delivered up to 2.4 s late, as their rate fell from 30 to 3 a second, were up to 1 s behind the sound for some seconds, and 1 s was inserted.
That is the price of the short timeout, which keeps a still screen from stalling its viewers.

## Limits

- A track whose delivery becomes later by over 1 s, and stays so, cannot be told from one whose clock stopped. It is shifted, with a notice.
- An audio clock that is off by more than 0.4% gives a short gap or cut now and then. Resampling by the measured ratio would restore the pitch of a mislabelled sample rate.
- A fast video clock makes the feed run ahead, so its viewers fall behind until their player catches up. The crew gets a warning after 30 s, and the operator none.
- A pipe that is ever ahead of real time in its first 10 s counts as a recording, and is paced. If it is a fast camera, its backlog grows in the sender, unmeasured.
- A burst after a slate leaves viewers who were playing behind by the slate's length. New viewers start at the newest segment.
