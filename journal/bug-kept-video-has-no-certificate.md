# A stock client could not verify video whose key had expired or been revoked

A model that compared the documents at 82b5ee6 found that they promised both to let a stock client verify everything, and to serve no such certificate. The first promise was then narrowed, which was no fix.

**Cause.** A certificate had only its key's name. Serving it there would vouch for everything that a stolen key signs.

**Fix.** `<versioned name>/32=certificate` returns the publisher's certificate while the node serves that version. The key's own name stays unanswered, so both promises hold.

**Cost.** A client needs a second Interest for such a version.

**Tests.** `KeptCertificateTest`, and `tests/cases/fleet/kept_video_has_no_certificate.py` with NDNts. The first fails without the fix.
