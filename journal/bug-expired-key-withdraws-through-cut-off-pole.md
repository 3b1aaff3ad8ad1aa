# An expired key's withdrawal took effect through a cut-off pole

**Found by** the models that wrote key expiry, who listed it as a limit.

**Symptom.** A pole that had missed `set-time` accepted a withdrawal from a key that had expired. When it rejoined, every pole stopped serving the clip.

**Cause.** Poles accept an expired key's records from each other, and judge them by their ages. That rule was applied to stream records only.

**Fix.** A publisher's withdrawal is late, and not in force, by the same rule. The site time that ended its key is kept in a full directory and sent to phones with the stream.
A withdrawal from before the expiry stays in force.

**Tests.** `StolenKeyTest.Withdrawal*`; `tests/cases/directory/expired_key_withdraws_through_cut_off_pole.py`.

**Cost.** A crew whose key has expired elsewhere can see `withdraw` succeed on a cut-off pole, and the video return later. The site key's withdrawals are never late.
