# A survey with latitude and longitude exchanged was accepted

A model that read the documented limits at 82b5ee6 listed it.

**Cause.** Both orders are valid coordinates, so the file alone cannot tell.

**Fix.** With `--country`, `provision` refuses a site that is over 1,500 km from the country's cities in tzdata, and three times as far as the exchanged position. With no country, or where latitude and longitude are similar, it is still accepted. Unlabelled feet are as valid as metres, and keep their warning.

**Test.** `tests/e2e/test_provision_repeats.py`.
