# Tablets sign, and poles only draft

The crew had only a shell. A tablet has no node and no NDN library, and no pole may hold a key that can publish.

| design | outcome |
| --- | --- |
| a bearer token, and a publishing key on a pole or on one crew computer | a stolen pole could publish, or one computer would be a controller. Not built |
| the page encodes NDN records itself | a second encoder of every record. The pole serves the page, so it would protect against nothing. Not built |
| two HTTP requests, "prepare" and "commit", with a ticket | needs tables of nonces and tickets with caps and expiry, and bodies over the gateway's 1 kB. Not built |
| **one WebSocket for each request** | the challenge and the draft live in the connection, so there is no table and nothing to replay. The pole encodes the record with the existing `sign_*` functions and a temporary key, and the tablet replaces the signature |

Credentials are publishers' certificates. A new role would not decode in the released version, whose poles may read these certificates from their disks after a rollback. A keyword in the prefix covers no content name in either version.

## The moment of the tap

A camera fed raw frames in real time and flashed for 0.1 s just before each tap; three poles on loopback, five cuts each.

| cut | flash included | seconds from the flash to the cut's end | tap to publication |
| --- | --- | --- | --- |
| the desk's request | 5 of 5 | 2.1 to 2.7 | 2.5 to 3.0 s |
| `cut --last 4` | 5 of 5 | 1.7 to 2.3 | 2.7 to 3.7 s, with custody |

The live position counts from a segment's publication, so it lacks the encoder's delay; hence the margin of 1 s. The desk lengthens the cut by it. `cut --last` shifts the range instead, because scripts rely on its length.

## The offer's picture

A thumbnail is 9 kB and one more connection for each phone, at the moment when all of them want it. The tablet therefore scales a frame to a WebP or JPEG file of at most 2,200 bytes, which travels in the
record and in the prompt. On the same three idle poles, the prompt was in Chromium's page 0.08 to 0.12 s after the offer's request began (five offers, without a picture).

The simulator has no key for offers, so it was patched to sign one with a 2,200-byte picture in place of each of three announcements. All pages watch one feed and none taps; the times run from the signing to the page, for seeds 1 and 2.

| site | longest wait for a segment | median, s | slowest, s | over 2 s | good sessions |
| --- | --- | --- | --- | --- | --- |
| 50 pages at one pole | 2.2 s | 0.84, 0.99 | 1.97, 2.16 | 1 of 300 | 1, 1 |
| 175 pages at one pole | 2.2 s | 1.15, 1.00 | 2.34, 2.51 | 59 of 1,050 | 1, 1 |
| 1,000 pages on 36 poles | 2.2 s | 0.72, 0.62 | 2.76, 2.63 | 63 of 6,000 | 1, 1 |
| 175 pages at one pole | 1.4 s | 1.19, 1.15 | 3.49, 3.12 | 55 of 1,050 | 1, 0.994 |
| 1,000 pages on 36 poles | 1.4 s | 0.63, 0.57 | 2.31, 2.38 | 15 of 6,000 | 1, 1 |

Without offers every session is good, and the mean picture is at most 0.5% better. The shorter wait lengthens the tail of a full pole, so the announcements' 2.2 s stays. The crowd's taps on a prompt have not been simulated.

## A rollback

Three poles with a tablet's cut, an offer, a line-up, a screen and an officer's announcement were restarted as 4759d74b. They became ready, served the cut and the announcement, and answered `not_found` for a missing name. Upgraded again, they had the line-up.

Offers are keyed by feed, not by replay, so that a pole keeps one picture for each stage and signer, and not one for each replay of the festival.

## Gaps and clocks

The desk fetched only a cut's first and last segments, so it could publish a gap. `cut` takes an inventory, which queries every pole, and a tap at the peak should not. The desk now fetches each
segment's manifest, eight at a time: one packet for 2 s of video. It does not prove that the enhancement layers exist.

A tablet whose clock was a year ahead kept its replays first for a year. Refusing such a request would also refuse a safety officer's announcement, and limiting the time to the credential's end would
still be a week off. So a time outside the credential's validity is replaced by the pole's.
