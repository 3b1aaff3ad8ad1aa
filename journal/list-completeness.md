# When a list of names is complete

**Problem.** An archive is only as complete as the local directory. A pole that answers may have records that are still on their way, or may have lost its disk.

| evidence that a node has a pole's records | verdict |
| --- | --- |
| The pole answers | Wrong: after a partition, routes return up to 2.4 s before records. |
| Both have the same hash now | Not built. It seldom holds for all poles while crews publish. |
| The replica's list of reconciled root hashes | Not built. It has 32 entries, taken only when a summary arrives, and the hash costs time in proportion to the set. |
| The pole lists its records | Not built. It is exact, but takes hundreds of datagrams for each pole. |
| The node has had the pole's set | Chosen. A sum of fingerprints costs one addition for each record, and the last 1,024 sums are kept. A pole is asked again every 0.4 s until one of its sums matches. |

A node may also hold records that poles refuse; `bug-refused-record-blocks-archive.md` has the adjustment for that.

A pole that never matches counts as silent, so two are tolerated. In a simulated chain of 16 poles with 10% loss and five new clips a second from random poles, 10 of 10 checks
succeeded. Higher rates were not measured; a failure there gives status 3.

| evidence that a pole still has what it acknowledged | verdict |
| --- | --- |
| Require every pole to answer | Chosen for a feed's unsigned end, which one pole can hold alone. For lists it would fail every archive of a site with one dead pole. |
| The age of its disk | Not built. All disks of a new site are young, and an old disk has not been repaired if its partners were off. |
| Its roster has every pole | Chosen for lists. The roster is lost with the disk, and is complete again once the pole has been connected to all others. It needs no new stored state. |

Old disk images and poles that were never seen defeat the roster; `evidence-of-absence.md` adds the evidence for those.
