# A healed partition discarded one side's confirmed fleet change

A model that read the documented limits at 82b5ee6 listed it. Both sides' `fleet switch` exited with 0; after the heal, one side's poles restarted into the other's release.

**Cause.** The order with the higher sequence replaced the other, and nothing said which releases its author had seen.

| option | verdict |
| --- | --- |
| poles merge the releases | they cannot sign, and two packages have no merge |
| refuse orders without a majority of the poles | a site that is half built has none, and two halves that have never met each count themselves as the whole |
| keep the last order beside the site key | misses a key on two computers |
| an order lists its ancestors, and a pole leaves a confirmed release only for a descendant | chosen: it refuses nothing unless two series exist |

Only the last was built.

**Fix.** The losing side keeps its release and reports `refused`, so `send` and `switch` fail. `send --resolve-conflict` replaces both. The flag covers the staged release only: with a flag for the whole order,
those poles would restart into the winner's active release during `send`. Older poles relay the appended fields and ignore them.

**Cost.** 8 bytes of the order for each of the last 100 releases. A site stays on two releases until the operator acts, and a pole that was switched on a bench needs the flag too.

**Test.** `tests/fleet/switch_test.cpp`, `tests/cases/fleet/healed_partition_discards_switch.py`. The script used to require that the losing side start the winner's release.
