# The default plan relied on a radar check that a regulator may reject

A model that read the documented limits at 82b5ee6 listed it. In ETSI countries, channels 120 to 128 need one check of 10 minutes, and Linux can only run eleven of 60 s.

**Fix.** A plan has those channels only with `--weather-radar-channels`. A plan of an earlier version keeps them, with a warning, because dropping them would retune installed poles unasked; the backbone's channel depends on them too. GB then has one access channel of 40 MHz beside a wide backbone, which sparse sites got for all poles, so a plan now needs two.

**Cost.** Beside a backbone of 80 MHz, GB has four access channels at 5 GHz instead of seven.

**Test.** `tests/e2e/test_provision_repeats.py`.
