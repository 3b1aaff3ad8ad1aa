# Captions travel in the padding of Opus packets

`publish` dropped CEA-608 and subtitle tracks. Captions had to reach the page, HLS and exports, while released poles go on serving new video during a rolling upgrade.

| carrier | why not, or why |
| --- | --- |
| a third list in the base layer's payload | released poles reject a payload with trailing bytes, so their pages would fail on every captioned segment. Thinning, parts and the signed MP4 of saved copies would each need the list too |
| a stream of its own | a second manifest, signature, pending entry and custody record every 2 s for about 100 bytes, and cuts and retention to keep in step |
| bytes after a VP9 frame | thinning drops every second frame, and sound only drops all |
| **Opus padding (chosen)** | no format changes at all. The packet gives the time to 20 ms, and every path that keeps the sound keeps the text |

Only the first was tried against code, by reading `decode_layer_payload`; the next two were rejected on paper.

- **States, not cues.** A live caption's end is unknown when it begins, so each entry is "the text from now on", and a segment repeats the text that it inherits. Exports join the pieces again.
- **The rate.** Roll-up captions resend the whole screen for every few characters. A caption of n bytes blocks the next for n/10 packets, which bounds them to about 4 kbps of the base layer's 300.
- **Determinism.** A caption is attached to a source picture, and copied into the audio only after that picture is encoded, so a clip's bytes do not depend on thread timing.
- **libavcodec's CEA-608 decoder** outputs a caption only when it ends, unless `real_time` is set. The pairs are filtered to CC1 before it.
- **Exports remux.** A container lists its tracks first, and a feed's captions can begin hours later. An empty track in every export would change all existing outputs, so a captioned file is copied once more.
- **HLS needs a flag** before any segment is fetched. It is the value 1 in the reserved number of `media_parameters`, which released code ignores. A set bit would not do: old records hold a version there.

The page grew by about 750 bytes gzipped, to 34,003, with the two buttons.

Daemons of 38ae53e0 were run with the new `publish` and page: they stored and served a captioned clip and feed, stock FFmpeg decoded all 180 frames and 300 packets of the clip's HLS, and the page showed the captions.
