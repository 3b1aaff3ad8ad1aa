# An unchanged survey gave every pole a new label and key

A model that tested the fixes of fleet, provisioning and alerts found it. It took the header `ID,Mast name,x,y` and a directory that 82b5ee6 had provisioned.

**Cause.** The fix for `Photo name` made `ID` outrank every heading with another word, whatever the directory held.

**Fix.** Of the two columns, the one that names more provisioned poles wins, and `.label-heading` in the output directory settles a survey of only new poles. A directory without that file keeps the column of 82b5ee6, with a warning if no row confirms it. Matching values alone would take a column such as `Nearest pole name` for the labels, so the saved heading also protects the preferred column. `Mast` is now a label word.

**Test.** `tests/e2e/test_provision_repeats.py`; with a checkout of 82b5ee6, `tests/cases/fleet/reprovision_takes_other_label_column.py`.
