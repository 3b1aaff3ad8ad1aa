# `custody/low_battery_poles_refuse_repair` failed 1 run in 6

The model that added the release of surplus copies saw it, also at 1cce79a.

**Cause.** The script wanted three poles that each hold both segments. A simulation of the same steps ended that way on 45 of 64 seeds. In the two other runs that were traced, the
segments had gone to different poles, and the one that was followed in full had three copies of each, as promised. The first guess was a repair that never ends.

**Fix.** The script counts the copies of each segment.
