# Who chooses a browser's layers, and with which player

**Problem.** A phone with no app must start within a second and never freeze, and every byte of the page
costs access airtime.

**One rendition.** HLS variants would leave the choice to each player, which is the herding failure again.
The gateway knows the ceiling and the radio, so there is one playlist and the gateway picks the layers.

**Own loader, not hls.js.** hls.js's light build is 375 kB minified. The whole attendee page with our own
loader is 20 kB gzipped, probe included (thumbnails add the 87 kB VP9 decoder). The loader also feeds the
WebAssembly fallback, and it asks for the next live segment before it exists, with no playlist poll. hls.js
stays in the tests as a stock player.

**Wrong guess: the gateway's choice is enough.** It sees the channel, not one phone's link. With Chromium
throttled to 800 kbit/s, the gateway held four layers and sent them all.

| player | stalls in 14 s of live video |
| --- | --- |
| the gateway alone chooses | 5 |
| base-only when the buffer is low, a cap from the download rate, and a late request repeated base-only | 0 |

The three changes were made together. The first version also aborted a slow base layer after 4 s;
browser-budget.md shows that this collapses a crowd, so that timeout now covers only the response header.

**Catalogue.** With 10,000 clips a page took 1.6 ms (470 a second), and the last page 4.1 ms. That looked quick
until multiplied: 800 polling phones ask for about 300 pages a second, on a much slower core. Sharing each page
for one second gives 20,500 a second.

**Thumbnails.** A pole has no decoder, and WebCodecs needs HTTPS. A thumbnail is the base layer's key frame,
always decoded in WebAssembly: one code path, and no limit on the number of video elements.

**Probe.** A fade from red to green made a 28 kB probe; a cut makes 14 kB and still needs an inter frame.

**Sound against picture.** A 3,630 s clip with a flash and a beep each second was published, and played through in
Chromium at 12 times real time (one stall). Frame display time minus the beep's arrival at an AnalyserNode, over
ten flashes at normal speed: +3 to +6 ms at the start, -4 to -1 ms after 3,600 s. No speaker was measured.

**Jamming in the demo,** with one pole dead and one at 70% loss. At 90% of a central pole's channel the feed stalled
5 times in 30 s. At 50% it stepped between 720, 360 and 180 lines with no stall, so the map's button uses 50%.

**Rewinding in WebKitGTK** froze in 13 of 13 trials when it went back before the first segment that the page had loaded.
A test that only played a replay from its start could not see it. Appending segments 4, 5, 0, 1, 2, 3 by script left
`buffered` at 7.98-12 s: the demuxer mistimes whatever precedes its first fragment. `abort()` alone made it ignore all later
segments; `abort()` and the initialisation segment at each seek fixed it (0 freezes in 13 trials).
