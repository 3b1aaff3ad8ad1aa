# A flipped page number lost video on intact pages

A model that tested the core at 1cce79a found it. Other custodians replace the pole's copy, so only a last copy was lost.

**Cause.** SQLite's pages have no checksum. A flipped bit in the free list names a page that is in use, which the next write takes. One in an interior page of the table hides a leaf.
One in a leaf or an overflow page joins two values, so that erasing the damaged one frees the pages of the other. All these pages stay well-formed, so the checks at the start accepted them.

**Fix.** `PageChecksums` wraps the writer's database file, and keeps a CRC-32 of each page's page numbers in `store.db-checksums`. SQLite gets `SQLITE_CORRUPT` for a page that does not match,
and the existing repairs treat that page as damaged. The file is synced with each checkpoint, so it also holds after a power loss, and for a bit that flips while the pole runs.

A checksum can be wrong too, so a mismatch discards nothing. A free list or an interior page is rebuilt from the pages themselves. A value with a doubtful chain is unlinked and its pages are not freed.
The file records the database's commit count, and is started afresh after an earlier release has written the store.

| other design | why not |
| --- | --- |
| One checksum of the structure, saved at a clean stop | It misses every flip on a pole that loses power or keeps running. |
| SQLite's own checksum layer | It needs reserved bytes in each page, and so a copy of the whole store, for which a full pole has no room. |
| A checksum of whole pages | Any flipped bit in video would then keep that layer from being freed or overwritten. |

**Wrong guess.** The first version also checked a value's last overflow page. SQLite frees that page unread, and reads it if the same transaction allocates it again, so damage there failed every repeat of the write.
`DamagedPageLosesOnlyTheValueThatUsesIt` showed it.

**Limit.** A bit that flipped before the page had a checksum, as in the store of an earlier release, is not found.

**Cost.** 4 bytes for each 8 KiB page, one small write for each page that a checkpoint writes, and two more `fdatasync` calls for each checkpoint. The time was not measured.

**Tests.** `PageChecksumsTest`, of which seven fail without verification and five guard against its side effects; `custody/flipped_page_number_destroys_intact_video`.
