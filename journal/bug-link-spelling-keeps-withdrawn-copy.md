# A link with a trailing slash kept withdrawn video, and missed a restart

A model that tested the clients after 82b5ee6 found it. The video itself played normally.

**Cause.** The page compared the fragment, as typed, with canonical names.

**Fix.** It uses the names in the pole's records and errors, and drops a trailing slash.

**Test.** `tests/cases/gateway/page_link_spelling_keeps_withdrawn_copy.py`.
