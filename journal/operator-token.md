# The operator's token

The valley map sent its bearer token over open Wi-Fi in plain HTTP.

| option | verdict |
| --- | --- |
| a challenge and response in the page | anyone who can read the link can also replace a page that came over HTTP |
| a self-signed certificate, made by the daemon | needs no new files, but teaches the operator to accept warnings |
| a certificate from the site key | chosen: one import, and no new secret to guard |

The authority has name constraints, so a stolen site key cannot imitate other websites in the operator's browser. Each
pole has a separate TLS key, because TLS 1.2 signs bytes that the client chooses, and the pole's key signs receipts.

A pole with an older configuration has no certificate. It refuses the page and the token, except on loopback, until
`provision` runs again. A second listening address would have needed a new key in every template, so each port detects
TLS from the first byte.

A stolen pole's certificate ends with [a new authority](bug-stolen-pole-certificate-stays-valid.md). Not solved: an old Prometheus job sends its token before it can be refused.
The changelog therefore says to replace the token.
