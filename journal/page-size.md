# The attendee's page is 30.5 kB again

The page had grown to 32.6 kB gzipped, and fixes took it to 33.9 kB, while the simulator still sent 30.3 kB. Every attendee downloads it over the access radio.

| step | bytes | gain |
| --- | --- | --- |
| Vite's default targets, zlib's level 9 | 33,930 | |
| native private members, which the defaults emulate with a `WeakMap` each | 31,934 | 1,996 |
| zopfli, whose output is ordinary gzip | 30,458 | 1,476 |
| also Terser (not adopted: another dependency) | 29,745 | 713 |

The new targets are Chrome 88, Firefox 90 and Safari 15. The player's layout already needed `aspect-ratio`, which arrived in the same versions but for Firefox 89. Browsers accept Brotli only over HTTPS.

**Tried first.** Raising the simulator's size to 33.9 kB. That alone failed `GetsHighQualityOnAnIdleSite` for `cdn`, and made the open bug's `OverloadedChainKeepsPagesToItsDeficitOnAverage` pass: both depend on their seed.
