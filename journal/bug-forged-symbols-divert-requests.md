# Forged symbols diverted a pole's requests from an honest neighbour

It was a stated limit of the authentication design, which a model listed among the known bugs at 82b5ee6.

**Symptom.** After four corrupt symbols under a neighbour's address, a pole avoided that neighbour for 20 s.

**Cause.** Symbols have no credential, so their address proves nothing, but the penalty relied on it.

**Fix.** Only a corrupt manifest, which has a credential, counts against a pole. A neighbour whose own symbols are corrupt is left because
[its base layer does not arrive](bug-link-drops-large-frames.md).

**Tests.** `FailoverTest.ForgedSymbolsDoNotDivertRequestsFromAnHonestPole` and `.PoleLeavesANeighborWhoseSymbolsAreAllCorrupt`.

**Cost.** Such a neighbour is left after 1.5 s instead of after four frames.

## What remains: one device that poses as many phones

Phones join without an account, so an identity is a key that the phone draws itself, under a link address that it also chooses. A device that
draws *n* of each sends exactly the frames that *n* phones would, so no rule on those frames can give it less than it gives them. A quota for each
link address would not help, and would let a forger use up a victim's quota. For the same reason a penalty cannot follow a phone that reconnects.
Carrying a penalty from one key to the next under the same address would fail in the same two ways.
That needs credentials for phones, which is a new feature. Quotas already shrink as the pending table fills, and a pole makes at most 500 new
sessions a second.
