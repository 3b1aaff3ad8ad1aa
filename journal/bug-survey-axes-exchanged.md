# A survey with latitude and longitude exchanged was accepted

A model that read the documented limits at 82b5ee6 listed it, with unlabelled feet.

**Cause.** Both orders are valid coordinates.

**Fix.** With `--country`, `provision` refuses a site that is over 1,500 km from the country's cities in tzdata, and three times as far as the exchanged position. With no country, it refuses a new site in the open sea whose
exchanged position is near land, by a mask of one degree from Natural Earth. A third rule only warns: over 300 km from every city and three times as far as the exchanged position. The test sites are tzdata's 286 cities within 90 degrees of longitude:

| rule without `--country` | exchanged surveys matched | correct ones matched |
| --- | --- | --- |
| distance to cities, each left out of the list; a refusal by it [was undone](bug-correct-survey-refused.md) | 120 | 17 |
| open sea | 91 | 0 |

**Feet.** The warning named feet only if no pole at all was in range of another, so one close pair hid the cause. It now does whenever most poles are cut off and feet would at least halve the number of groups.

**Remains.** If both positions are near land, the file is byte for byte a correct survey of the other place. So is a compact site in unlabelled feet. No rule can refuse either without refusing a correct file.

**Cost.** A table of 8 kB. A site at sea needs a survey in metres.

**Tests.** `tests/cases/fleet/exchanged_axes_are_accepted_without_country.py`, which fails at f03c3d0; `tests/e2e/test_provision_repeats.py`; `Connectivity.SuspectsFeetIfOnlyOnePairHasALink`.
