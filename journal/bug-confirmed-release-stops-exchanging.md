# A confirmed release that stopped exchanging releases needed a visit

A model that read the documented limits at 82b5ee6 listed it. It is fixed for a release that hangs or stops hearing advertisements.

**Cause.** Confirmation cancelled the watchdog, and nothing checked the exchange afterwards.

**Wrong guess.** That silence cannot be told from neighbours that are off. The router knows whether they are: a pole with a route to another pole must also hear advertisements, since both use broadcasts on the same links.

**Fix.** A confirmed release renews a watchdog of 5 minutes. After 30 minutes with routes and no advertisement it restarts, and if that run has heard none at all, the installed program takes over and reports why.
At 88% loss, a single neighbour's 110 or more advertisements are all lost with a probability under one in a million.

**Remains.** A release that hears advertisements but cannot download or stage, or that loses its routes too. The first looks like a full disk or a bad package, and the second like an isolated pole, which must go on serving.
Only a second program on the radios could tell.

**Failed attempt.** The installed program took over once the newest release had stayed unstaged for 30 minutes with no progress. That repaired a release that cannot stage. It also restarted all three poles of the test into their installed program
after one release with a bad configuration, and a link that passes advertisements and no chunks, as one that is full of video does, meets the same condition. That drops the fleet's configuration and Wi-Fi settings during a show, when `send` promises that nothing restarts.
Trusting the pole's own error does not help, because a faulty release reports the same errors as a bad package or a full disk. It was undone.
`AConfirmedReleaseThatCannotStageIsReplacedOverTheMesh` is expected to fail, and `NeitherABadReleaseNorAStalledDownloadRestartsAPole` failed with the attempt. A signed order to return to the installed program would be a new command.

**Cost.** One `alarm()` and one list of routes every 10 s. A pole that runs a release and is stopped for over 5 minutes exits when it continues.

**Tests.** `ReleaseRecoveryTest`. The waits are too long for a test with real processes. Its tests of a hang and of a silent release fail without the fix.
