# A clip was reduced to the size of its first picture

A model that tested the operator's tools at 1cce79a found it, by publishing a `--copy` export whose first version was small. There was no notice.

**Cause.** The layers' sizes came from the first decoded picture.

**Fix.** The pass that verifies a file also decodes one key frame each second, and the clip gets the largest size. A pipe or a camera cannot be read ahead, so a larger picture there gets a notice.

**Wrong guess.** Scaling the first picture by the ratio of the areas gave 628 pixels for 640, because the sizes of layers are rounded.

**Rejected.** The container's stated size would have covered exports, but MPEG-TS states none, and others state that of the first picture.

**Cost.** One more decoded picture for each second of a file. Not timed.

**Test.** `tests/cases/directory/republished_copy_shrinks_to_first_version.py`.
