# A page that waited for a camera counted as refused

A model that tested the gateway at 82b5ee6 found it. `ridgecast_site_refused_sessions` was 1 on a pole that refuses nobody.

**Cause.** The page reported `not_found` to its policy as a refusal.

**Fix.** It is a separate event, which the session meter does not record.

**Test.** `tests/cases/gateway/early_viewer_counted_as_refused.py`.
