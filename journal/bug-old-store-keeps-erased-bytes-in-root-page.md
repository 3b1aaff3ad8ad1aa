# A store of 82b5ee6 keeps erased bytes in a page that is in use (open)

A model that tested the store found two 32-byte samples of the first clip in page 3, the root of `large_values`, after that clip's erasure. Stores of 1cce79a did not show it.

**Cause.** Inferred: the root was a leaf with those rows, and that release did not clear its unused space when it became an interior page. An erasure overwrites only a value's own pages and the free pages.

No fix was tried, and there is no test yet.
