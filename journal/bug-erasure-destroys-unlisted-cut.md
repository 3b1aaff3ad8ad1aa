# `--erase` destroyed cuts that a cut-off part of the site held

It was a stated limit at 82b5ee6.

**Cause.** The list came from the local directory, and only a publisher with no neighbour was refused.

**Fix.** `--erase` refuses unless the local node has the records of all but two poles, so every cut that three poles acknowledged is listed. The cost:
erasing waits until such poles return or are revoked. Sparing unlisted cuts was rejected, because their bytes are those of the listed source.

**Test.** `tests/cases/directory/erasure_destroys_cut_of_cut_off_poles.py`.
