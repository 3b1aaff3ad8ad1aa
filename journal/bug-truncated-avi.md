# A truncated AVI file was published

A model that tested the clients at 82b5ee6 found it. It had exit 0 and no notice.

**Cause.** libavformat scales an AVI file's duration by the share that is present.

**Fix.** The declared duration comes from the header's frame count.

**Tests.** `tests/cases/publishing/truncated_avi_is_published.py`.
