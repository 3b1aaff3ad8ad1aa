# A pole that was catching up renumbered a live playlist

Two models that tested the core and the clients at 1cc9473 found it. The pole had been off while the camera restarted, and kept the wrong numbers afterwards.

**Cause.** A neighbour resolved the name, but the timeline was built from the pole's own history, which lacked the downtime and the first version's end.

**Fix.** A playlist of several versions waits until the directory is ready, and gives `not_ready` after 4 s. One of a single version needs no history.

**Cost.** That wait, after a restart.

**Tests.** `tests/cases/history/restarted_pole_renumbers_playlist.py`; `PlaylistAgreementTest.APoleThatIsCatchingUpGivesTheSameNumbers`. Both failed without the fix.
