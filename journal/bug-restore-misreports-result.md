# `restore` denied that cuts had returned, and that a version existed

Two models, which tested the core and the operator's tools at 82b5ee6, found it. For an expired source with a cut, `restore` exited with 1 while the cut played again. For a versioned name it said "never published".

**Cause.** It read only the history of the name as typed.

**Fix.** It compares the active cuts before and after, and lists them in `restored_cuts`. A versioned name is refused with the name to use, because a restoration covers all versions.

**Test.** The cases `restore_fails_when_only_cuts_return` and `restore_misreports_result`.
