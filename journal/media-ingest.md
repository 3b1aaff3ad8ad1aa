# Ingest: time, outages and crashes

**Positions come from timestamps.** An audio clock that is 500 ppm off would put counted samples
1.8 s from the picture after an hour. The timeline positions each picture by its timestamp and has
libswresample stretch the audio to its own. An hour of 29.97 fps video with that drift, published
and fetched through three poles, had its marker tone 6.5 ms before its marker frame. The same
measurement at the timeline alone is a unit test.

FFmpeg's `fps` filter was not used: it holds the newest picture until the next arrives, so padding
during a long still would repeat the picture before it.

**An outage is filled, not skipped.** Pausing the feed would stall every viewer and break the link
between segment numbers and time, on which `cut --last` depends. The slate is a still picture, so it
costs few bits.

**Resuming needs no state file.** The options were a record of the input's path and size, which can
be stale and cannot describe a pipe, or a digest of the encoded bytes in the signed stream record.
The digest was chosen. Its cost is that a repeated command encodes again, at about 7x real time on a
large host.

**Export follows a chain.** A restarted camera makes a new version, and the directory lists only the
latest. Each live version therefore records the one that it replaced. A camera that starts with an
empty disk and no neighbour cannot know it; its earlier versions need `get` with a versioned name.

## Late tracks and stalls

The first design padded any track that was 1.2 s behind, chose its tracks once, and showed the slate
after 1.5 s. Each of these lost or shifted media without a message.

**A late track cannot be told from a stopped one** until it arrives. The feed now waits 6 s, which
costs viewers one freeze when a microphone is unplugged. With RTMP audio delayed by 2, 5 and 8 s,
it kept 12 of 12, 20 of 20 and 18 of 20 beeps, and reported the two seconds that it dropped.

**A stall had three possible treatments.** Slate plus all delayed frames made the feed outrun the
clock by every stall. Dropping the frames that the slate covered loses footage, and needs a burst
to be told from a paused sender. The feed now keeps all frames and deducts its lead from later
slates: 24 s with three stalls of 2.5 s gives 720 frames, and with three of 5 s, 764. The 5 s
stalls also needed the connection to survive, so a second listener runs beside a silent one.

**Two wrong guesses.** I blamed SRT when late audio kept 5 of 9 beeps, but a file did the same:
libavformat gives no packet durations to a track that appears after its probe. And noise did not
fail in rate control: libvpx stops between layers when half of its output buffer is used.

## Stock players

VLC 3 reopens its video output for every frame of another size, hidden ones included, and displayed
0 pictures of a saved file. Its adaptation logic takes the highest variant that the link allows, so a
second variant would not help; the gateway selects by `User-Agent`. VLC also stopped at the
discontinuity after a camera restart (13 of 32 s played). Timestamps were already continuous, so the
tag was removed (31 s).

## What testing found

| Symptom | Cause | Fix |
| --- | --- | --- |
| Crash when the mock webcam was unplugged | Raw frames pointed into buffers that closing the device unmapped | Copy device packets |
| `movie-hello.ogg` (8 s) became 100 s | Thousands of empty audio packets made the demuxer's clock step back repeatedly; stock ffmpeg writes 102 s and fails | Refuse it as damaged |
| A Matroska file without its last 0.3 s was accepted | The tolerance against the declared duration was 0.5 s | 0.2 s; MP4 is checked exactly, against its index |
| A second RTMP sender was refused 4.5 s after the first froze | The protocol's 3 s timeout did not bound `av_read_frame` | A deadline for each packet |

Converting 4K HDR runs at only 1.7x real time with five cores in use; decoding and tone mapping are
not parallel across segments.
