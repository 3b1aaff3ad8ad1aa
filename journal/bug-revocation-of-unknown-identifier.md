# `revoke` of a mistyped identifier succeeded

**Found by** a model that tested the operator's tools. The stolen key stayed valid.

**Cause.** The site has no list of keys, so the command checked nothing.

**Fix.** A bare identifier must be that of a signer of a record, or have a certificate, a route or a revocation on the node, or be an issued pole. Any other needs its certificate file or `--force`.

**Test.** `tests/cases/directory/revoke_accepts_unknown_identifier.py`.
