# Hand-over lags on a saturated backbone

A known limit at 82b5ee6, which a model measured in the simulator. It is still open.

**Symptom.** On `long-range.toml`, three poles acknowledge a quarter of the base layers only after 15 s, and no whole segment in time.

**Attempts.** Each is one run at seed 7, and neither was kept. The first row is from an earlier commit than the others, so small differences mean nothing.

| change | `custody_ack_ratio.base` | `.all` |
| --- | --- | --- |
| none, at 1cc9473 | 0.73 | 0 |
| a custodian's fetch of a base layer has a timeout of 10 s, not 4 s | 0.76 | 0 |
| base layers for custody have the priority of base layers for playback | 0.72 | 0 |

**Cause.** Unknown. Neither the fetch's timeout nor the sender's priority explains it. The loss of offers and receipts was not measured.

**Test.** `custody/known_k51_handover_lags_on_busy_backbone` is expected to fail.
