# A playlist that one pole had ended was live at another

A model that fixed [the playlists of a replaced camera](bug-playlist-ends-while-replaced-camera-runs.md) recorded it as a limit. After the camera's return, the same URL had `EXT-X-ENDLIST` at one pole and was live at the next.

**Cause.** The end came from a measurement, which only the measuring gateway remembered.

**Fix.** Inventory queries and pages carry the number of a feed's playlists that have ended, and the length of the last. The pole that ends one takes an inventory to tell the others.
Any gateway takes one before it serves a replaced feed, so a pole that has restarted learns it again. Only poles are believed. An end is [shared only if no pole was silent](bug-isolated-pole-ends-playlist-everywhere.md).

**Rejected.** A signed record would outlast a restart of all poles, but adds a stored format for a playlist that no player reloads.

**Cost.** One inventory for each such end, and 8 bytes in that feed's inventory messages. If one pole finds the camera stopped, the players of that version's own URL end at all poles, and must open `index.m3u8` again.

**Not fixable.** A pole that is cut off together with the camera cannot know of the end, and goes on. The others cannot tell it from a pole that is off, so while any pole is silent an end holds only where it was measured.

**Tests.** `tests/cases/gateway/ended_playlist_is_live_at_another_pole.py`, which failed before; `PlaylistAgreementTest.AnEndHoldsOnEveryNodeAndAfterARestart`.
