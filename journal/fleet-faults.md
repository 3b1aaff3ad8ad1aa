# Fleet releases under faults

## Problem

Five faults were reproduced on real daemons: a bit flip in `store.db` was staged and run; nine power losses confirmed a release that had
failed its trial; a waiting `switch` took another release's trial for its own; after a partition two poles ignored every new release; and a
configuration that moved the player passed its trial. One constraint shaped every fix: the installed launcher may be an older program for ever,
and it rewrites `boot.json` with only the keys that it knows. New state is therefore in `attempt.json`, and each rule must be safe without it.

## Damaged blocks

| option | verdict |
| --- | --- |
| verify 64 signatures at each read | a block is read for each neighbour and each repeated request, on the event loop |
| store a checksum with each block | an older release counts a block's buffers, and would discard every block after a rollback |
| verify signatures once for each process, at the download's pace, and keep the checksum in memory | chosen: no format changes. Staging a kept 6 MB package after a restart takes 10 s |

Cutting a file short at the damage, as before, can lose it: two neighbours with different damaged blocks each discard what the other needs. The later
blocks now stay on the disk and count again after the repair. Unpacked files can rot too, so the launcher checks a digest of the tree.

## Power losses

The launcher cannot tell a power loss from a crash, and whatever had run for 10 s became the confirmed release. Besides the reported fault, six
losses in a row replaced a good confirmed release by the installed one. A boot identifier would tell the two apart on a pole, but not a process that
the kernel kills. Now only an attempt that passes changes the confirmed release. The last resort exists for a release that has migrated the store, so it is
skipped once any other release has opened the store, and a rejected one ends after one timeout in any case.

## Partitions

The release number protected against replayed orders, which is what stranded the higher side. The order's sequence, already in `boot.json`, does that as well.
Following every winning order was rejected: five `send`s to a spare pole on a bench would roll the whole site back when that pole is mounted, although `send`
promises that nothing restarts. A lower number needs an order to switch. Ranking orders by the operator's clock was not tried; the site depends on no clock.

## Services

Comparing two configurations would miss a gateway that does not answer, and would reject every release on a pole whose access radio was already dead. So the
old process records what works, and the new one asks its own gateway. A probe alone is not enough either: a player that moves from `[::]` to `127.0.0.1` answers it.

## Wi-Fi settings

The first design had a root helper that verified the site's signature and installed scripts. Moving all that a plan changes into one data file removed the
helper. A third file in the order was rejected, because older poles would not relay it and would compute another release identifier. The settings of all poles
are a table at the end of the configuration, so trial, rollback and repair apply unchanged; the cost is that each pole downloads every pole's settings.
With new settings, routes count only after 15 s, since the daemon starts before the radio has left its old channel.

On hwsim, a pole that was off during a move from channel 36/80 to 40/20 found the mesh 31 s after its start and ran its new settings after 45 s (one run).
The search weakens the trial: a trial pole with no peer returns to the old mesh within the timeout, and its routes count. The daemon does not compare the
radio's channel with the plan. This follows from the code; no test has an unusable channel.

## A full disk

Eviction frees pages inside `store.db`, which is enough for the download but not for unpacking. SQLite's incremental vacuum would return them, but an existing
database cannot turn it on without a full copy, and it moves pages on a disk that may be damaged. Video leaves a share of the disk free instead.
A download reserves up to 8 MiB more than its chunks, because the database's log holds a second copy until its checkpoint.
