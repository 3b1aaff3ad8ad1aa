# More inputs that lost frames silently, or got another programme's sound

Each was reproduced first, and has a test in `tests/e2e/test_media_{input_faults,live,tracks}.py`.

| input | result before | cause | fix |
| --- | --- | --- | --- |
| MPEG-TS after a piped MP4 | exit 0, no notice | The demuxer skips anything as one box, and a pipe cannot be searched afterwards | `PipedMovieScanner` follows the top-level boxes as they pass |
| Another format after Matroska, WMV, AVI, MXF, FLV or Ogg, in a file or a pipe | exit 0, mostly with no notice | Only the first file's own signature was searched for | The bytes after the last packet are searched for every signature. MP4 after MPEG-PS is still missed: that demuxer finds packets in it |
| A pipe that ends inside a `moof` | depended on the byte | The demuxer takes some such ends for the end of the file | `PipedMovieScanner` |
| An ffconcat list with a truncated MPEG-TS part | 10.1 of 12 s, no notice | Only the list was checked. MP4 and Matroska parts were refused already | Each part's size is checked |
| MXF with 2% zeroed; raw H.264 with 20% zeroed | 6.0 s and 4.9 of 6 s, no notice | The MXF demuxer searches for the next key; zeros are legal between H.264 units | A notice if a track is shorter than declared, or for 256 zeros in a row |
| Ctrl-C with SRT | the last `latency` was lost | Reading stopped at once | Reading continues for the negotiated latency |
| An RTMP sender just after another | refused | The port was closed during a connection, and for 0.2 s after it | The port stays open; a sender that overlaps by over 1 s is disconnected |
| A radio programme beside a silent or late picture | the radio's sound | Only sound that had a picture of its own counted as foreign | Sound needs the selected picture, or a possible successor, in its programme |
| A first programme that lists video but sends none | its sound with the second one's picture | The sound was chosen for the first listed video | Video that the probe has not seen ranks lower |
| A commentary or audio description before the main sound | the commentary | Only the default flag counted | Such tracks rank lower |
| `cut --last 4 --duration 10` | 4 s, `is_shortened: false` | The requested interval was clamped before it was compared | It is not clamped |

Replaying the pipe's last 64 MB, as for FLV, was not used for MP4: the demuxer reads MPEG-TS as a box of 1.2 GB, which pushes its start out of that history.

**VP9 level.** Every stream declared level 3.1, which allows 36.9 million luma samples a second. A decoder also decodes the hidden frames, so three layers need 41.5 million and four 69.1 million: level 4.
The level was never stored, so video from earlier releases gets the right one too.
