# A publisher dated a record's arrival before its hand-over

**Found by** a model that tested the lifecycle fixes at 50c098a, as two bugs. a263487 exposed the first.

**Symptom.** A laptop published out of range before a cutoff, and handed over after it. After `revoke --keep-before` on a pole, the laptop still served the clip. If the command ran on the laptop, the whole site kept the clip.

**Cause.** A publisher lowered its running ages to a pole's, but kept its calendar ages, which include the time before the hand-over.

**Fix.** A publisher marks each record that came from no pole, on its disk too. The first age that a pole reports for it, with the record or in a comparison of ages, replaces both of its ages and removes the mark.
Always taking the poles' calendar ages was rejected: poles with no clock report too low a one after an outage, and `revoke --erase` on the laptop would then destroy video from before the cutoff.

**Cost.** One more write, with no sync, for each such record; none was measured.

**Stores of 1cce79a** have no marks, so the first start on one marks all its records. The publisher then judges them as the poles do, and loses what its own clock knew of an outage of poles that have none.

**Tests.** `publisher_serves_clip_from_after_cutoff.py` and `revoke_on_publisher_keeps_late_clip.py` in `tests/cases/directory`; `HandoverAgeTest`, two of whose tests fail without the fixes. The other two guard against the rejected design.
