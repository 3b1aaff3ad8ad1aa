# On a phone, `get` joined a feed across an untrusted version

Found by a model that tested the clients at 82b5ee6.

**Symptom.** It exited 0 with 4 of 6 s, where a pole exits 3. `export --all` on a phone also claimed a complete list, with only a warning.

**Cause.** A phone has no history of a name, and its pole's list of versions did not say what it omitted.

**Fix.** A pole's list of versions names the 32 newest untrusted ones. `export --all` on a phone always exits 3.

**Tests.** `tests/cases/forwarding/phone_get_hides_untrusted_version.py`.
