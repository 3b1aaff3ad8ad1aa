# Copies that a pole has lost

**Problem.** Custodians voided a pole's receipts only when its disk identifier changed. A bit flip in `store.db-wal` makes SQLite
drop every later transaction without an error, and an old image keeps the identifier too, so peers counted copies that were gone.
One damaged index page ended each start-up scan and failed each write to its key range. A publisher forgot a segment after three
receipts, so publishing the same file after all poles were wiped printed "3 poles hold it".

## Telling the peers

| option | verdict |
| --- | --- |
| A commit counter in each receipt | Not built. The counter can pass its old value before a peer looks, and it misses lost rows. |
| A digest of the shared segments in each probe | Not built. Two custodians do not agree on what they share: one that a lower identifier has settled never confirms the third. |
| Offer everything again when either side restarts | Chosen. It compares states, so the cause does not matter, and no stored format changes. An item is one byte in a feed. |

The damaged-log case now has all 735,953 bytes back on the same pole within its 70 s, with two errors logged and no fourth copy.

**Wrong guess:** a pole with a new disk identifier needs no audit. A small store has one index page, so destroying it also lost the
identifier. The copies came back, but the pole never reported losing segments. Audits now cover such copies unless they have been replaced.

## The index

| option | verdict |
| --- | --- |
| Seek past the damaged page with SQL | Not built. It can skip intact pages between two damaged ones, and writes still fail. |
| SQLite's recovery extension | Debian's library has neither it nor `sqlite_dbpage`, and it writes a second copy of the 32 GB file. |
| Read the pages and rebuild the table in place | Chosen. A flipped page type now loses 0 of 600 segments, though the page had 94 entries. |

**Wrong guess:** the scrub would find the rest. A lost page of `segment/` keys leaves the index entries intact, and one pass takes a day. The store now
compares both key ranges at each start.

One random bit or page of a custodian's b-tree pages was damaged in each of 50 runs with three daemons. In 48, that pole alone served the whole clip after 22 s
with its peers. The script lost the other two results, because it could not decode the pole's log.

## Safe to leave

A publisher keeps its settled obligations, unpinned, for as long as it has the segments, and probes and audits like a custodian. Silence
voids nothing there: a crew that walks away would otherwise see its clip become unsafe, and copy it to three more poles. Only the
three receipts that complete a hand-over must be recent.

## Costs

A start now reads the whole key index: 13-18 MB with 2,000 clips and 27-30 MB with 4,000, where 10,000 clips took 16-22 MB before.
A full 32 GB store was not measured again.

Without faults, audits and the recency rule cost nothing: with both disabled, `slow-backbone` and `single-radio` gave the same
`good_session_ratio` and `custody_ack_ratio` on seeds 101-103. The publishers' probes ran in both builds.
