# A revoked or expired key could sign other bytes for a kept version

**Found by** the models that wrote `revoke --keep-before`, who listed it as a limit.

**Symptom.** A phone that knew of the revocation, and had left its pole's range, accepted a forged segment of a kept feed from the thief's phone.

**Cause.** A kept record keeps its certificate, and any manifest that this key signed verified, whoever sent it. A pole accepted such a manifest in a phone's upload too.

**Fix.** Once the key is revoked or has expired, a node takes a manifest only from an authenticated pole or publisher (`Directory::has_valid_key`), and poles ignore phones' copies of
that stream. Packets are checked against the manifest, so they can still come from anyone.

**Tests.** `StolenKeyTest`, `DataPipelineTest.AcceptsTheManifestOfAnInvalidKeyOnlyFromATrustedSender`, `tests/cases/directory/phone_accepts_forged_segment_of_revoked_key.py`.

**Cost.** Phones no longer supply that key's video to phones that have no pole, or to poles that cannot reach a custodian. Keeping that would need the site key or
a pole to sign each manifest's digest.

**Remains.** A phone or a cut-off pole that has not heard of the revocation cannot tell the thief from the publisher. Such a pole keeps what it has accepted, and serves it after it rejoins:
`tests/cases/directory/cut_off_pole_serves_forged_segment.py` is expected to fail.

The acceptance is inherent: that node has received the same frames as if the key had not been stolen, and in that case it must play the video, since a cut-off pole
has to keep working. Finding the forgery afterwards needs a statement of each segment's true digest that the stolen key cannot make. A revocation names kept records, not segments, and the forgery has a valid
signature. That is a new feature: manifests countersigned by their first custodians. The same feature would stop a thief from filling a feed's unreported stall.

## A phone kept such bytes after it had heard

A phone now evicts a key's video from its cache when it hears of the revocation or the expiry, except a segment that it is fetching then. That costs one more fetch from a pole, and no other node would take those copies.
`StolenKeyTest.PhoneDiscardsItsCopiesOnlyWhenItHearsThatTheirKeyIsInvalid` fails without that. A pole cannot do the same: the forgery is in its custody, where it looks like a segment's only true copy.

Rejected: treating a key as expired by the phone's wall clock. Keys expire by site time, so that would stop phones from sharing valid video on any site whose operator has not run `set-time`.
