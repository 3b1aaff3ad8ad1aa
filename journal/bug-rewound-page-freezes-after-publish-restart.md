# A page that had paused froze for 23 s after `publish` was killed and restarted

A model that tested the clients at 1cc9473 found it. The next version was on the air all the while.

**Cause.** The daemon keeps a feed open for 30 s after its client has gone, and answered inventories as its writer. So no pole could measure the feed's end.

**Fix.** It does not answer as the writer of a feed that has no client and a higher version. Pages, sessions and HLS then treat it as any replaced feed whose camera has stopped.

**Rejected.** A final revision at once would be too short if the client has only lost its connection, and still has segments of that version.

**Cost.** In that case a viewer of the old version can move on before those segments arrive.

**Tests.** `tests/cases/gateway/rewound_page_freezes_after_publish_restart.py`; `PlaylistAgreementTest.AReplacedFeedWhoseClientHasGoneHasALength`. Both failed without the fix.
