# `fleet send` and `fleet switch` waited for ever

A model that tested the operator's tools at 82b5ee6 found it. It took a pole behind one with a full disk, or an interrupted `send`.

**Cause.** The wait for staging had no end, and a pole with no source looked like a slow one.

**Fix.** A pole reports that no neighbour has more of the release. The commands fail once all remaining poles have said so for 32 s, or after 10 minutes with no progress, plus two rounds of reports. One short timeout would have failed transfers that yield to video during a show. Poles of 82b5ee6 give no reason, so they take the 10 minutes.

**Test.** `tests/cases/fleet/send_hangs_behind_full_pole.py`, `switch_hangs_after_interrupted_send.py`.
