# Whoever imitates a pole controls a browser's video and safety text

A model that read the documented limits at 82b5ee6 listed it. It is open, and this analysis is by reading.

**Cause.** The page verifies no signature, and comes over plain HTTP unless the operator supplies a certificate.

**Why verifying in the page is no fix.** A visitor's browser knows nothing of the site beforehand. The verifier and the site certificate would come from the access point that they are meant to check,
so an imitator serves a page without the check. WebCrypto is also unavailable over plain HTTP. A Wi-Fi password does not help, since it is on the poster, and WPA2 authenticates only knowledge of it.

**Why HTTPS cannot be the default.** A stock browser trusts only public authorities, which certify a name that the operator owns. Ridgecast cannot ship such a certificate, as
its key would be public, and a self-signed one teaches visitors to accept the imitator's too. `provision --certificate` uses the operator's, and then protects visitors who open the poster's `https://` address.

**What would fix it.** A new feature: an installed player with the site's certificate pinned, which also withstands a stolen pole. A phone with its own node already verifies everything.
