# `get --last` joined a feed across an untrusted version

Found by a model that tested publishing and export at 82b5ee6.

**Symptom.** With a middle version's key revoked, `get --last` exited 0 with a jump in the video.

**Cause.** Only the path for a whole name listed untrusted versions.

**Fix.** Every selection across versions goes through `select_across_versions`, which lists the untrusted ones that the range reaches.

**Tests.** `tests/cases/publishing/get_last_hides_untrusted_version.py`.
