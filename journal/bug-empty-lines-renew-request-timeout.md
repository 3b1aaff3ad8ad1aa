# Empty lines kept a connection open for ever

**Cause.** After skipping an empty line, the server began the request anew, including its 15 s timeout.

**Fix.** Only the parser is reset. The deadline is set once for each request.

**Test.** `ServerTest.EmptyLinesDoNotRenewTheRequestTimeout`.
