# The earlier of two publications could win a name

**Found by** the models that designed versions, who listed it as a limit. A model that recorded client histories at 82b5ee6 reproduced it.

**Symptom.** During a partition one side published a clip twice, and then the other side once. After the partition the name meant the second clip, not the third.

**Cause.** A version was a counter, so the side that had published more often won.

**Fix.** A version is now a hybrid logical clock: the wall clock's time if that exceeds the highest known version, otherwise the counter as before. A publication still always
passes every version that its node knows, whatever its clock says, and poles still compare only numbers. The first analysis held that any order needs trusted clocks. It does, but using an untrusted
clock costs nothing where the order was arbitrary.

**Tests.** `VersionOrderTest`; `tests/cases/history/known_k15_earlier_publication_wins.py`, which now also fetches every version and publishes once more.

**Cost.** Versions have 14 to 16 digits. Two publishers that cannot hear each other, and publish one name in the same second, choose the same version once in 2^20 times, not 2^28.

**Remains.** With a wrong clock the order is arbitrary, as before. A publisher with no pole in range still passes all connected publishers' versions, also later ones: it cannot tell
whether its clock is behind, and a spare camera without a clock must be able to replace what it cannot see. Poles' record ages cannot decide either, because they differ between
poles, which must agree on the result, and start only when the publisher reaches one.
