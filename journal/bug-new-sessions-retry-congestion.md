# All new sessions retried `congestion` after one had stopped

A model that reviewed the changes since 1cce79a found it. New viewers of a full link must be refused at once, but for 10 s after any session stopped, every session of that node retried.

**Cause.** The exception for a viewer who changes video, whose old flow the link still counts, was one deadline for the whole node.

**Fix.** Each stopped session leaves one entry, which the first refused session takes. A successor that stops before it has played hands the entry back. All others are refused at once.

**Cost.** None measured. The one successor still waits up to 10 s if other viewers keep the old flow alive. An immediate answer would need a message that ends a flow at every hop.

**Test.** `SessionRefusalTest`.
