# A partial survey with a mistyped degree replaced the map's origin

A model that tested the operator's tools at f03c3d0 found it. A survey of one pole, 111 km off, exited with 0, and the next correct survey was refused.

**Cause.** A saved origin over 50 km away was taken for another site's, and the limit of 5 km compared only the survey's own rows.

**Fix.** Only a survey of all poles can move the site, and a survey whose poles are all over 5 km from those that it omits is refused.

**Cost.** None was measured.

**Test.** `tests/cases/fleet/partial_survey_typo_moves_origin.py`.
