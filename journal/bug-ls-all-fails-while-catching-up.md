# `ls --all` failed while its node was catching up

The case of a full directory failed in its set-up, twice: a pole had met an empty neighbour, and `ls --all` exited 1 with "still catching up".

**Cause.** A pole now waits for as long as missed records move between its neighbours, up to 30 s. `ls --all` was the one command that did not wait for readiness. The first
response was to make the script wait, which hid the fault.

**Fix.** `ls --all` waits, as `withdraw` and `export` do.

**Test.** `tests/cases/directory/revoke_erase_leaves_directory_full.py`, without that wait.
