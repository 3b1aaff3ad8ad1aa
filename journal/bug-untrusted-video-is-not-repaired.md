# Untrusted video was neither repaired nor scrubbed

Two models, which tested custody and fleet operations at 82b5ee6, found it. After a plain `revoke` and three disk replacements, a corrected revocation listed a clip that no node had.

**Cause.** Offers, fetches, forwarding and the scrub all needed a record that may be served.

**Fix.** `Directory::find_stored_stream` returns the signed record of anything that is not withdrawn. Custodians use it for transfers from other poles, which carry a repair flag that counts only from a pole. Such video now passes through caches, so the forwarder checks its local clients against the directory too.

Letting every transfer between poles through would have needed no flag, but a pole that had yet to learn of a revocation could then have downloaded the video for a client.

**Test.** `RepairTest.UntrustedVideoOutlivesItsCustodiansButIsNeverServed`, `UntrustedVideoIsScrubbed` and `BothPartsOfAFeedThatARevocationCutsAreRepaired`; the cases `untrusted_video_is_not_replicated` and `revoked_video_loses_its_copies`.
