# The page assumed that the browser keeps all that it is given

A `QuotaExceededError` counted as a decoder failure, so a Chromium with a 2 MB buffer ended on the two-layer WebAssembly decoder. An eviction, which `ManagedMediaSource` may make at any time,
froze the picture until the 8 s timeout replaced the decoder.

**Cause.** Both are one fault: the page never compared `buffered` with what it had appended.

**Fix.** `MseSink` keeps each segment until it has played, with the range that the browser reported after its append. At each status poll it appends those that are missing. After a refusal it removes what has played and
tries once more; otherwise playback makes room. It signals the end of the stream only when nothing is missing. Ranges are observed, not computed, so a short segment or a browser's rounding causes no endless refill.

**Rejected.** Subscribing again at the hole costs airtime and a round trip, and cannot help with a full buffer. `bufferedchange` exists only on `ManagedSourceBuffer`, whereas polling serves every browser. Neither was built.

**Cost.** A second copy of up to 10 s of video: 4 MB with all layers. A buffer that cannot hold two segments still ends in another decoder. Safari was not available, so the tests evict with `remove()`.

**Tests.** `tests/e2e/test_player_buffer.py`: all four cases lost their decoder before. Chromium with `--mse-video-buffer-size-limit-mb=2` now keeps it too.
