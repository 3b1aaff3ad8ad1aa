# After a key renewal, `publish --live` dropped its backlog with status 0, or never exited

**Found by** a model that tested cc6dbaf; the fix in `bug-renewed-key-leaves-feed-running.md` caused it.

**Cause.** Poles refuse what the camera recorded after its old key was revoked or expired. A revocation gives the error code of a withdrawal, which the client ignored for an earlier version.
An expiry gave no error, because the node's own key was valid again.

**Fix.** The client asks for the version's state, and ignores the error only if the version was withdrawn or has expired. The daemon reports the backlog of a feed from its previous, expired key as an error.
The new version runs on, and `publish` exits with 1 at its end.

**Cost.** The refused segments are not moved into the new version. `publish` also exits with 1 if poles would still have accepted that backlog, or if it missed the last acknowledgement before a revocation.

**Tests.** `renewal_drops_backlog_with_status_0.py` and `renewal_waits_for_backlog_of_expired_key.py` in `tests/cases/directory`.
