# HDR with the constant-luminance matrix was refused

A model that tested publishing at 82b5ee6 found it, as part of [another bug](bug-sender-format-ends-feed.md).

**Cause.** zscale rejects that matrix with PQ.

**Fix.** The filter chain follows the equations of ITU-T H.273. A lookup table rescales the chroma so that the non-constant-luminance matrix gives red and blue. One channel mixer recovers the luma, and a second derives green in linear light.

**Rejected.** Retagging the frames would shift colours: with PQ, the two matrices' chroma scales differ by up to five times.

**Cost.** Three more filters for such input; not measured. Cyan above about 2,000 cd/m2 clips. HLG takes the same path, and has no test.

**Tests.** `test_both_bt2020_matrices_give_one_colour`; `tests/cases/publishing/constant_luminance_hdr_is_refused.py`. The test of an unsupported format now uses ICtCp with the BT.709 transfer function.
