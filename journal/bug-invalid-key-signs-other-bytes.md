# A revoked or expired key could sign other bytes for a kept version

**Found by** the models that wrote `revoke --keep-before`, who listed it as a limit.

**Symptom.** A phone that knew of the revocation, and had left its pole's range, accepted a forged segment of a kept feed from the thief's phone.

**Cause.** A kept record keeps its certificate, and any manifest that this key signed verified, whoever sent it. A pole accepted such a manifest in a phone's upload too.

**Fix.** Once the key is revoked or has expired, a node takes a manifest only from an authenticated pole or publisher (`Directory::has_valid_key`), and poles ignore phones' copies of
that stream. Packets are checked against the manifest, so they can still come from anyone.

**Tests.** `StolenKeyTest`, `DataPipelineTest.AcceptsTheManifestOfAnInvalidKeyOnlyFromATrustedSender`, `tests/cases/directory/phone_accepts_forged_segment_of_revoked_key.py`.

**Cost.** Phones no longer supply that key's video to phones that have no pole, or to poles that cannot reach a custodian. Keeping that would need the site key or
a pole to sign each manifest's digest.

**Remains.** A phone or a cut-off pole that has not heard of the revocation cannot tell the thief from the publisher. It keeps what it has accepted, and such a pole serves it after it rejoins.
