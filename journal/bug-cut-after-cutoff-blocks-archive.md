# A valid key's cut of a post-cutoff source gave every archive status 3

A model found it by reading the code at ae1c009. The message advised the `revoke --keep-before` that the operator had just run.

**Cause.** `is_after_revocation_cutoff` considered only the version's own signer.

**Fix.** It is also true for a cut that ends beyond its source's cutoff. A revocation with no cutoff still gives status 3.

**Cost.** None measured.

**Test.** `custody/cut_after_cutoff_blocks_archive`, which fails at 4f23302.
