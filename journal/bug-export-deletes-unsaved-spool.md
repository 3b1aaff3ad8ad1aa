# A complete export deleted spooled video that its file lacked

A set of two versions was exported, the command was interrupted, and the first version expired. The repeat of `export --sets` wrote 4 of 8 s, exited with 0 and emptied `FILE.partial`.
A repeat of `get` with `--last` or fewer `--layers` deleted the rest too.

**Cause.** The spool was emptied whenever the *selection* was complete, with a list of exceptions. Four earlier fixes had each added one case to the selection or to that list.

**Fix.** The spool decides for itself: `remove_if_saved()` compares its segments and layers with the file's, and is the only way to empty it. Only a withdrawn version is deleted without being saved.
`export --sets` also adds the expired versions and expired ranges that a set's spool has.

| option | verdict |
| --- | --- |
| delete the saved segments and keep the others | Not built. A later file with the others needs the saved ones too, and they may have expired by then |
| keep everything if anything is unsaved | Chosen. It is the state after status 3, which every repeat handles |

**Tests.** `tests/e2e/test_export_versions.py`; both new tests fail on 38ae53e0.
