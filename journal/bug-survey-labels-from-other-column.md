# A column "Photo name" replaced the poles' labels

A model that tested the operator's tools at 82b5ee6 found it. Every pole got a second directory and key.

**Cause.** Any heading with the word "name" outranked "Pole" and "ID".

**Fix.** Headings that consist only of label words come first. That changes the choice for a header such as `ID,Site name`, so `provision` also warns of a new pole at the position of an omitted one.

**Test.** `tests/cases/fleet/survey_takes_labels_from_other_column.py`.
