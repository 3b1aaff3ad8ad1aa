# A publication stayed "safe to leave" after two of its three custodians died

Found by a model that tested the fix for [the loss of every custodian](bug-safe-after-all-custodians-die.md).

**Cause.** After a hand-over the publisher counted a silent pole, on the assumption that the survivors replace it. Nothing checked that they had.

**Fix.** `CopyMonitor` counts the copies that poles have in custody whenever a holder has been silent for 30 s or changes its epoch. The result is stored.

| option | why not |
| --- | --- |
| stop counting the dead pole's receipts | The publisher would hand over again beside the custodians' repair, and each of its receipts makes a copy permanent. |
| the existing inventory | It lists stored bytes, not custody, and always asks every pole. |
| the custodians' 60 s | With the probe intervals that is 72 to 82 s. A status copies nothing, so it need not outlast a reboot. |

None was built. **Cost.** `publish` waits for the repair if a custodian has died during a feed. With no fault there is no new traffic.

**Tests.** `CopyLossTest`; `history/surviving_custodian_hides_dead_poles`.
