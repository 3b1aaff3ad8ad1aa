# `revoke` reported success for another site's certificate

A model that tested the operator's tools at 82b5ee6 found it. The operator named a certificate of an earlier site, and the stolen key stayed valid.

**Cause.** The command took the key's identifier without checking the issuer.

**Fix.** It exits with 2 unless the site key issued the certificate. A bare identifier cannot be checked: the site has no list of its keys.

**Test.** `tests/cases/directory/revoke_accepts_other_site_certificate.py`.
