# One unavailable clip moved a phone to a pole with no backbone

Found by a model that tested [the change of pole after `no_route`](bug-phone-stays-with-cut-off-pole.md), which caused it.

**Symptom.** A healthy feed stalled for 12 s whenever the phone requested a clip that no node had.

**Cause.** Any `no_route` counted against the working pole. The cut-off pole then failed too, and with equal ranks the phone stayed there for 10 s.

**Fix.** `no_route` does not count against a pole that has delivered other video for playback within 4 s. Poles rank by how many streams have failed
there, and of equals the phone returns to the one that failed first.

**Tests.** `CutOffPoleTest`; `tests/cases/forwarding/phone_moves_to_cut_off_pole.py`.

**Cost.** While a cut-off pole plays cached video to a phone, that phone's other requests do not move it to a working pole.
