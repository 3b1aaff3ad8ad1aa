# Many announcements reset every page's connection

A model that tested the clients at f03c3d0 found it, with 476 announcements of 500 bytes in force. The removal of the limit of eight had caused it.

**Cause.** The list is one message, which exceeded a WebSocket's output queue of 256 kB.

**Fix.** The message has the newest announcements that fit in 64 kB.

**Rejected.** A longer queue would send that much to every phone with each change. `announce` cannot enforce a limit, since operators on two sides of a partition can both stay below it.

**Cost.** Pages omit older announcements beyond about 100 of the greatest length.

**Test.** `tests/cases/gateway/many_announcements_reach_no_page.py`.
