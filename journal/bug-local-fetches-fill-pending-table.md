# Local NDN clients filled a camera's pending table

Seen by a model that tested forwarding at 82b5ee6, and reproduced by one that tested the core: six clients that waited for future segments
stalled a viewer for about 6 s.

**Cause.** The playback reserve applied only to neighbours' requests with at least one layer. Local fetches, and requests for a manifest alone,
could take every entry. Four faces could also take the whole table of Interests, a quarter each.

**Fix.** Every transfer respects the reserve. A stream's speculative requests and local downloads have shares of the table, which leave room for
custody and other streams. A face's quota is also capped by the free part of the Interest table.

**Tests.** `ClientIsolationTest.InterestsAtTheCameraLeaveRoomForViewersAndCustody` and `ForwardingTest.FourFacesLeaveRoomForAnother`;
`tests/cases/forwarding/ndn_clients_fill_camera_pending_table.py`.
`TableIsCappedAndAClosedFaceFreesItsShare` filled the table with four faces, which was the bug. It now uses more faces, and expects the same counts.

**Cost.** A client with over about 1,000 segments outstanding gets Nack Congestion for the rest.
