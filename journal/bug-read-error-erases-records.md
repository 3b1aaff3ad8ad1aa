# A read error erased intact directory records, and gave 404

A model that tested the core at 82b5ee6 found both. After EIO the last pole answered `not_found` for good, and a connected pole with a failed disk answered 404 for acknowledged clips.

**Cause.** `RecordStore::load_record` took any failed read for corruption, and erased the record from the index and the disk. `find_stream` then said `not_found`.

**Fix.** Only wrong bytes are corruption. An unreadable record stays in force, a query that needs it gives `not_ready`, and the resolver asks a neighbour, whose copy is stored again.
A catalogue page with such a record fails too, where it used to omit the entry.

**Tests.** `tests/cases/custody/read_error_erases_directory_records.py` and `failed_disk_answers_not_found.py`.
