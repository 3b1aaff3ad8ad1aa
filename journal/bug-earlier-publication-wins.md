# The earlier of two publications could win a name

**Found by** the models that designed versions, who listed it as a limit. A model that recorded client histories at 82b5ee6 reproduced it.

**Symptom.** During a partition one side published a clip twice, and then the other side once. After the partition the name meant the second clip, not the third.

**Cause.** A version was a counter, so the side that had published more often won.

**Fix.** A version is now a hybrid logical clock: the wall clock's time if that exceeds the highest known version, otherwise the counter as before. A publication still always
passes every version that its node knows, whatever its clock says, and poles still compare only numbers. The first analysis held that any order needs trusted clocks. It does, but using an untrusted
clock costs nothing where the order was arbitrary.

**Tests.** `VersionOrderTest`; `tests/cases/history/known_k15_earlier_publication_wins.py`, which now also fetches every version and publishes once more.

**A second cause,** which a model found when it tested that fix: a counter's step is 256 s of clock versions, and 3 days out of range. Two publications out of range, or in one second, put the name that far ahead of
all clocks, and counters decided again. A publisher whose clock is within 10 minutes of the highest version now steps by one second
(`tests/cases/directory/earlier_publication_wins_after_offline_publishing.py`).

**Cost.** Versions have 14 to 16 digits. Two publishers that cannot hear each other, and publish one name in the same second, choose the same version once in 2^20 times, not 2^28.

**A third cause.** A publisher with no pole in range passed all connected publishers' versions, also later ones. Its clips now follow its clock, unless that is behind site time or a known version
(`tests/cases/directory/offline_publication_beats_later_one.py`). The price: with a clock that is behind but passes those checks, its clip loses to an earlier one that it could not see.

**Remains.** With a wrong clock the order is arbitrary (`wrong_clock_lets_earlier_publication_win.py`, expected to fail). A feed with no pole in range still passes all versions, because a spare camera must
replace what it cannot see. Poles' record ages cannot decide, because they differ between poles, which must agree on the result, and start only when the publisher reaches one.
