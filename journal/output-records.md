# Never replacing a file with less

**Problem.** A repeat writes its file again from the start. It must recognise its own file after a crash at any step, and know what that file holds even if the spool is damaged.

| how to recognise the file | verdict |
| --- | --- |
| Size and modification time, written after the rename | Used by 82b5ee6, and still read. A crash between the two steps, a copy to another disk or FAT's rounding makes the file look foreign. |
| Hash of its first and last blocks | Not built. It misses an edit in the middle. |
| Hash of the whole file, written before the rename | Chosen. Each record is named after its hash, so the old and the new file are both known during the rename. |

A record lists segments and layer counts. Reading them from the video would not work, because a joined or re-encoded file has no segment numbers.

**Cost.** `export --all --copy` of 101 clips of 2 s from the local pole, alternating on a heavily loaded 32-core machine, took 1.96, 1.79 and 1.58 s at 82b5ee6, and 5.73, 3.60 and 3.59 s now.
Each file takes six syncs instead of one. Each output is also read once more for its hash, which was not measured on large files.
