# Six full poles hid every pole behind them

A model that tested custody at 82b5ee6 found it. On 20 Mbit/s links, the six nearest poles refused in turn for 400 s.

**Cause.** A refusal took up to 12 s to arrive, and the nearest pole was available again after 30 s.

**Fix.** Poles that have refused are skipped for as long as further ones refuse, and a failed write is reported within 0.5 s. Preferring poles that have never refused was rejected: one transient refusal would move a feed to a farther pole for good.

**Cost.** While other poles have room, one that has refused is asked again after 45 s or, by a custodian, 120 s, instead of 30 s.

**Test.** `RepairTest.SearchPassesAnyNumberOfFullPolesOnSlowLinks`; the case `full_poles_starve_replication`.
