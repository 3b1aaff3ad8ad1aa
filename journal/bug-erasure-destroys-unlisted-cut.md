# `--erase` destroyed cuts that a cut-off part of the site held

It was a stated limit at 82b5ee6.

**Cause.** The list came from the local directory, but the signed record erased every cut of the listed versions, known or not.

**Fix.** An erasure order erases only the streams that it names. `withdraw --erase` signs a reversible withdrawal and then orders for its list,
as `revoke --erase` signs a revocation and then orders. An unlisted cut is therefore `withdrawn` or `untrusted`. Its custodians have obligations of
their own for its segments, so they keep those when the source's end. If the cut becomes active again, the erased source is a `cut_source`, as an
expired one is. A withdrawal that an earlier release signed as irreversible still erases all cuts.

**A failed fix.** The first one refused `--erase` while three poles were silent, on the wrong assumption that a cut's bytes could not outlive its source's.
On a large solar site that is nearly always, and `tests/cases/custody/erasing_a_cut_erases_another_cut.py` failed in its set-up. It also missed cuts
that three poles had not acknowledged.

**Found with it.** Erasing a cut whose obligations were all suspended did not discard the source's segments, if the pole had restarted since the source's erasure.

**Cost.** One more record for each 96 erased streams, and 64 bytes of each pole's directory for each stream, which are never freed.

**Tests.** `ErasureOrderTest`, `UnlistedCutTest`; `erasure_destroys_cut_of_cut_off_poles.py` and `revoke_erase_destroys_cut_of_cut_off_poles.py` in `tests/cases/directory`.
