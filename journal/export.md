# Finding all of a feed

**Problem.** `export` took a dead camera's last segment from the nearest custodian. When three full poles had passed custody on, it wrote
the first half of the feed and exited 0. It followed each version's link to the previous one, which a spare camera with no pole in
range cannot know. One missing segment discarded the whole download.

| way to find the end | verdict |
| --- | --- |
| Fetch past the nearest custodian's end until a search fails | Not built. A camera uploads its backlog newest first, so gaps are normal: one run had segments 0-3 and 24-39. |
| A holder search for "any later segment" | Not built. It has no negative answer, so the end and each gap cost a flood that times out, and a partition looks like the end. |
| Ask every pole for its runs of segments | Chosen. It costs two datagrams for each pole, lists gaps and missing layers, and counts the poles that did not answer. |

All six poles of the failing chain now export all 30 segments. The directory lists the versions.

At 400 poles one is usually down, so "incomplete unless all answer" would always hold. The end counts as unknown from three silent poles,
the number that can hide an acknowledged segment. That needs a durable roster: after the festival, poles that are
already packed are in no route table. That tolerance later proved wrong for ends; see [list-completeness.md](list-completeness.md).

**Resuming.** A muxer cannot reopen its file, and a filled gap lies in the middle of it. So segments are spooled as files and the
output is written again. Three runs each on a loaded 32-core machine, from the local pole, with `--copy`:

| input | before | with the spool |
| --- | --- | --- |
| 2 s | 0.09-0.10 s | 0.10-0.14 s |
| 10 minutes, 179 MB | 0.75-0.95 s | 0.89-1.15 s |

Over one 400 Mbit/s hop the same export takes 4.3 s, of which the link needs 3.6 s. `export --all` of 1,200 short clips takes 8.6 s, and 1.2 s when all are there.

An archive has one file for each version and run, not one for each feed. Rewriting a joined file would lose what has expired since the last run.

**A cut-off node.** `export --all` on a laptop that had left the mesh found each name that it knew in the archive, and exited 0 without the clips published since.
It now takes one inventory and applies the same rule of three silent poles. Requiring only one neighbour would have passed the smaller side of a partition.
