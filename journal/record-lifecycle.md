# Record semantics: a grow-only set, with derived states

## Problem

Ten scripts on real daemons ended in lost video or a wrong catalogue. Most had one cause: a record acted when it
arrived, by deleting other records and bytes. A withdrawal deleted the stream's record, a revocation deleted the withdrawal,
and a pole that joined later saw neither. Acceptance depended on the present state too, so a withdrawal stopped spreading
when its key expired. The old order test missed this: it offered all records repeatedly, and compared hashes but no catalogue.

## Decisions

**Acceptance checks signatures only, and every state is a function of the set.** All revisions are kept, since a thief's
revision with zero segments would otherwise replace the real one for good. An entry grew from 320 to an estimated 480 bytes,
and the index cap from 32 to 48 MiB. Only local clients and phones need a key that is valid now.

**Retention counts elapsed time.** Options that were reasoned through and not built:

| option | why not |
| --- | --- |
| publisher's clock against site time, as before | A slow publisher's clock and a fast operator's clock look the same, and either shortens the period. |
| a mesh-wide clock, merged by maximum | A pole that was off for a night stamps a clip with its stale value; at the merge the clip ages by a night. |
| each custodian times its own copies | Caches and gateways would not know that a segment has expired, and each repair would restart the period. |
| the camera signs a new first segment periodically | One flood for each step, and a dead camera's video never expires. |

Each record has an age, a lower bound that poles merge by maximum. A feed's segment times follow from its record's age,
and the camera signs a revision only when it is off schedule. The tolerance grows by 4 s with each revision, so a day of
accumulated delay costs about 210 records; at a fixed 4 s it would cost 21,600. One mean age in each summary reveals a
pole that was off.

**A revocation lists the records that it keeps.** A time in the record would need each pole to know when each record
arrived, and poles would disagree near the boundary. `published_at` is signed by the thief.

**A shadowed camera starts a new version.** Preferring running feeds in the index was the first idea, but a camera that
loses power leaves a running record for ever, which would then beat every later feed. Only the camera knows that it runs.

**A withdrawal lists versions, and a restoration names a withdrawal.** With sequence numbers, a thief would sign the highest.

## Measurements

A publisher and three poles on loopback, with 10,000 clips of one key; one run on a loaded 32-core machine.

| command | exits after | another pole's catalogue agrees after |
| --- | --- | --- |
| `ls --all` | 0.3 s | |
| `withdraw`, `set-time` | 0.1 s | 0.4 s |
| `revoke` | 0.2 s | 0.5 s |
| `revoke --keep-before now` (157 records) | 1.9 s | 3.0 s |
| `revoke --erase` (10,000 records, each synced) | 15 s | 15 s |

The first `revoke --keep-before` ended a feed by the clock alone. A camera that had died 6 s before the cutoff got three
segments that never existed, and `export` failed on them. The command now lowers the limit to what the poles store.

## What the property tests found

| guess | counter-example | change |
| --- | --- | --- |
| When a retention timer fires, only that stream changes. | Trial 50: a cut expired, and its source stayed `cut_source` until a restart. | Timers mark the same dependants as records do. |
| An expired stream needs no timer. | A running revision after an ended one: a pole that saw them over 1 s apart kept the stream expired, the others did not. | Only the revision in force can expire a whole stream, and expired streams keep their timer. |

## What an independent check found

Each command had passed its own tests. These combinations, run on real daemons, all exited with 0.

| steps | result | change |
| --- | --- | --- |
| `revoke --keep-before T`, then `revoke --erase` | all 6 kept versions were erased | `--erase` refuses to destroy what the last revocation kept |
| `revoke --keep-before T --erase` of a running feed | the thief's segments stayed in custody for ever | the revocation orders them erased |
| an ended feed whose first 4 of 15 segments had expired | the playlist, the thumbnail and sessions began at segment 0, which gave status 410 | all players start at `get_playback_start()` |
| `export --all` after a feed's latest version or a key had expired | video in custody was left out with no notice | the archive is planned from the history, not only the catalogue |
| `export --all --layers 1`, then `export --all` | the base-layer files counted as complete | other settings are refused |
| `export` of a 64x96 version and a 320x180 one | a 64x96 file | the largest size is used |
| `restore` of an erased version with a newer one | "Restored" the newer one | it reports the versions whose state changed |
| a camera's daemon lost its disk with no pole in range | "safe to leave", with 18 of 24 s stored | status 1 |
