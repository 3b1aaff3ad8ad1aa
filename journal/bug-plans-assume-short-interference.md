# Plans assumed an interference range that free space does not give

A model that read the documented limits at 82b5ee6 listed it. `plan.toml` and `--crowd` took the radio model's 70 m for the access radios. Their broadcast rate was already the real 6 Mbit/s.

**Fix.** The plan derives the range from the access power and the carrier-sense threshold, as it does for the backbone: about 600 m at 20 MHz. A measured range in the crowd's file stands. The model's defaults, and so the shared scenarios, are unchanged.

On 36 poles 40 m apart with 1,000 viewers in GB (one run each), the planner now gives 0.935 good sessions at 379 kbps, and 0.998 at 756 kbps with 70 m.

**Cost.** The model applies that range to phones too, which is pessimistic, so a site must measure it to get the earlier figures. Without `--crowd`, 70 m still decides which widths fit: at 600 m none would.

**Test.** `tests/e2e/test_provision_wifi.py`.
