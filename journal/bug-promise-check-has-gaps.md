# The check of real processes missed hangs, false gaps and an exceeded cap

A review of 82b5ee6 found it. `tests/e2e/test_promises.py` set no deadline for a whole export or session, accepted any gap of unknown length, and measured no cap.

**Fix.** An export must end within the sum of its steps' timeouts, and a session must deliver or end within one fault, the routes' recovery and one request.
Ten seconds after the last fault, the exports of both feeds must have no gap and every acknowledged segment. `tests/e2e/test_pending_cap.py` overfills a real daemon's table.

**Wrong guess.** The NDN clients of `forwarding/ndn_clients_fill_camera_pending_table` were expected to fill the default table, but their quota stops at 387 of 4,096 entries.

**Result.** Seeds 1, 21 and 22 pass, so the new checks found no fault. They add about 10 s.

**False alarm.** The new exports are the first to include a feed's short last segment. A file's sound ends with its picture, so 29 frames keep 48 of their 49 audio packets, and the check
required all of them. It now requires that rounded count in an export, and every packet elsewhere.
