# What makes a segment count as handed over

Three bugs had one cause: a publisher took the absence of an obligation, or three stored receipts, for a completed hand-over. A damaged page, a withdrawal and
a restart each produced that state without one.

| option | why not |
| --- | --- |
| an absent obligation is unacknowledged | evicted segments have none either, so no long feed would ever be safe |
| keep the obligations of evicted segments | the ledger grows by 43,200 entries for each day of a feed |
| a flag in the ledger's values, or ranges in `publication/1/` | earlier releases misread both, and a rollback would erase the backlog |
| **ranges under a key of their own** | chosen |

None of the first three was built.

`released/1/<stream>` is written with the publication, and then in batches every 2 s. At the start a released segment must also have three stored receipts,
or have been evicted. Every other segment gets an obligation, and poles are asked what they hold, so losing any of the keys costs a confirmation and no video.
The publication no longer has to wait for its obligations to be synced.

A store with no such key is from an earlier release. All its segments start as released, and the same check then applies once.

The first version erased the ranges of the oldest publication when a 33rd was saved, even if its client was still polling. That client would have waited
for ever, so a publication is now kept while its writer exists.
