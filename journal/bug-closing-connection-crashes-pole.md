# A pole crashed when a connection with a queued response closed

**Found by** a model that ran the end-to-end tests on a busy host. In one run of `test_a_pole_admits_about_as_many_viewers_as_its_link_carries`, the gateway's pole had a segmentation fault in
`HttpConnection::write_response` as it stopped. By reading, a running pole had the same risk whenever it closed a connection whose response was waiting for the radio.

**Cause.** `close_connection` cleared the connection's context, and then entered `call_node` to release its operations. `call_node` first runs the due timers.
If that of the response queue was among them, it wrote the waiting response, and read the null context.

**Fix.** The connection changes its state inside `call_node`, after those timers.

**Test.** `ServerTest.AResponseCanBecomeDueWhileItsConnectionCloses` has a segmentation fault without the fix.

**Cost.** None measured.
