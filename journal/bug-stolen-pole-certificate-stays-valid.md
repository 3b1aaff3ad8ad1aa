# The runbook left a stolen pole's TLS certificate valid

A model that read the documented limits at 82b5ee6 listed it.

**Symptom.** After the runbook's steps for a stolen pole, the operator's browser trusted that pole's certificate for up to 800 days. The thief could imitate the sign-in page and take the token.
A new `authority.crt` did not help: it verified the old certificate too.

**Cause.** Every authority of a site had the same key and the same subject, so they were interchangeable. Only a new site key ended a certificate, and that loses the site's video.

**Fix.** Each new authority has a random subject, and `provision` reissues any `tls.pem` that names another issuer. Verifiers build a chain by name, and only the site key can
change a certificate's issuer. The runbook now deletes the authority and the token. An existing `authority.crt` and its certificates stay as they are.

**Test.** `tests/e2e/test_stolen_pole_certificate.py`, with OpenSSL as the verifier. No browser was tried.

**Cost.** After a theft every pole needs its new `tls.pem` and configuration. So it does if `authority.crt` is lost.

**Remains.** `revoke` alone cannot do this: a browser on a site with no internet consults no revocation list, and the thief's access point could block one.
`tests/cases/fleet/stolen_pole_certificate_outlives_revocation.py` is expected to fail.
Every pole has the player's TLS key, because a phone roams between poles under one name, and a cut-off pole must complete handshakes alone. Only the public issuer can revoke it.
Avoiding that needs a new feature, a short-lived certificate for each pole, whose renewal needs the internet during the event.
