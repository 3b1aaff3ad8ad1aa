# A camera's new key left its previous version running, and made `publish` exit with 1

**Found by** a model that tested the operator's tools at 1cce79a.

**Cause.** Only a feed's origin could end it, and a node's identifier is that of its key.

**Fix.** A daemon whose disk has the publication signs its end with the new key, if that covers the name. Such a key could withdraw the feed anyway, and poles can raise the end. Segments that only the
client has go into the next version. Without a client, the daemon waits until the old identifier has no route and the feed has stopped growing, since its disk may be a copy of a running camera's.

**Tests.** `LifecycleRulesTest.LaterKeyEndsAFeedOnlyIfItCoversTheName`, `tests/cases/directory/renewed_key_leaves_feed_running.py`.
