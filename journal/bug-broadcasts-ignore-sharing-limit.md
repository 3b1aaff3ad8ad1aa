# A phone's broadcasts ignored `sharing_kbps`

Found by a model that tested forwarding at 82b5ee6.

**Symptom.** A phone with a limit of 200 kbit/s sent about 1,200 to eight peers.

**Cause.** Only the unicast queue was paced. Each face also had a pacer of its own, so a phone with two links could send twice the limit.

**Fix.** One `SendPacer` for the node paces the unicasts and broadcasts of all its faces.

**Tests.** `SendLimitTest`; `tests/cases/forwarding/phone_broadcasts_exceed_sharing_limit.py`.
