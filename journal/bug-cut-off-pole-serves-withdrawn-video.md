# A cut-off pole serves withdrawn video

**Checked.** A model that tested the directory agrees for a pole that hears nothing. A roaming phone that knows the withdrawal now carries it to the pole.

**Found by** the models that designed the directory, who listed it as a limit. A model that recorded client histories at 82b5ee6 reproduced it.

**Symptom.** A pole that is cut off before a withdrawal keeps serving the clip, and lists an announcement that was cleared meanwhile.

**Fix.** A phone sends its withdrawals, revocations and erasure orders to each new pole, with the restorations, lists and cutoffs that limit them. The records are signed, so the phone needs no trust. Sending them only
after a stale reply would have cost less, but a phone that knows of a withdrawal seldom asks for that name (`LifecycleRepairTest.RoamingPhone*`, `tests/cases/directory/roaming_phone_carries_withdrawal.py`).

**Cost.** Three messages for each change of pole, from phones that hold such records. A phone that missed a restoration stops the clip on a cut-off pole until that rejoins.

**Why the rest stays.** Take two runs with the same partition, one with a withdrawal on the other side and one without. The pole receives the same packets in both, so it does the same
in both. In the second it must serve: acknowledged video has to stay available from any surviving copy, and an evacuation notice must not vanish because the backbone has failed. A lease would stop
the first run only by breaking the second. The same argument covers a phone with no pole, and an empty cut-off pole that takes a clip from a phone.

**What holds.** The pole stops within 60 s of its reconnection, and does not resume in a later partition.

**Test.** `tests/cases/history/known_k14_cut_off_pole_serves_withdrawn_clip.py` required the impossible. It now requires service during the partition, status 410 and no announcement
within 60 s of the reconnection, and the same in a second partition.
