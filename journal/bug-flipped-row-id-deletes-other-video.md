# A flipped row identifier made the erasure of one clip delete a layer of another

A model that tested the store at 2fc4dc8 found it. It was in every release.

**Cause.** The checksum of an index leaf covered no bytes, and `erase_value` deleted whichever row the entry named. A rebuild of the index would have kept the first of the two entries, damaged or not.

**Fix.** The checksum of an index leaf covers its row identifiers, so the writer meets a flip before it follows it. Each check, and so each start, also lists the identifiers that two entries have, which needs no checksum.
Such a row is deleted only with the last entry that names it. A rebuild keeps both entries, since a row does not record its key.

**Limit.** No entry names the damaged entry's own row any more, so its pages are neither freed nor overwritten. An `--erase` that deletes no row logs an error.

**Cost.** One more pass over the index at each start, with 8 bytes of memory for each large value while it lasts, and a parse of each index leaf that the writer reads or writes. The time was not measured.

**Tests.** `custody/flipped_row_id_erases_other_clip`, and the three `PageChecksumsTest` cases with `Entry` in their names. They failed without the fix.
