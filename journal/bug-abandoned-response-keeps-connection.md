# An abandoned thumbnail kept its connection and its turn on the radio

A load test of one pole with 200 pages held 1,300 sockets.

**Cause.** The server stopped watching for the client's close when the response was built. A thumbnail can then wait a minute for the radio, and the page gives up and asks again sooner.

**Fix.** The watch lasts until the write begins.

**Cost.** A client that half-closes a keep-alive connection loses a queued response, as it already lost one that waited for the mesh.

**Test.** `ServerTest.DisconnectionCancelsAResponseThatWaitsForTheScheduler`.
