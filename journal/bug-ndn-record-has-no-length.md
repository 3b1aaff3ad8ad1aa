# NDN discovery gives no length for an interrupted feed

A model that listed the open bugs found it by reading. The record is unchanged, but a client can now get the length.

**Cause.** The length of such a feed is in a record that its origin signed, or is an estimate. Discovery returns the publisher's last revision.

**Why the record cannot have it.** A stock client accepts only a record that the publisher's key signed, and that key may have been lost with the camera. A node that changed the record would break its signature, and one that withheld it would hide the video.

A publisher cannot sign the length in advance either, since the feed ends when it can no longer sign.

**Fixed part.** A client could not tell such a feed from a running one. `<versioned name>/32=length` now gives the length that the node lists. The count is in the packet's name, since it can change and no name is reused for other bytes.

**Cost.** None was measured. The answer is not signed.

**Tests.** `LengthQueryTest`, which fails without the query. `tests/cases/forwarding/ndn_record_of_ended_feed_has_no_length.py` requires the length in the record, and is expected to fail.
