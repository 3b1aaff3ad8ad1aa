# Ages that converge, and an eviction order that follows from them

## One wrong age

Poles copied ages only if their means differed by 1 s. An error of 70 s in one of 200 records stayed for ever, and a revocation on that
pole voided a clip that had arrived before its cutoff. Options, of which only the last was built:

| option | why not |
| --- | --- |
| a lower tolerance for the mean | 70 s in 10,000 records is 7 ms, below the delay of a summary. |
| sweep one page of 80 ages with each summary | 500 s for each hop at 10,000 records, and constant airtime. |
| a signed sum of all ages in each summary | The jitter of arrival times adds up to seconds, and each false alarm copies all ages. |
| sums for 128 ranges, on request | One frame each way, and a difference names its range. |

The median difference for each record is subtracted first; otherwise 12 ms of clock drift would exceed 1 s in a range of 80 records. A correction
must travel on, so the summary's "ready" byte became a counter of corrections. Earlier releases read any value but 0 as ready, and
answer a request for sums with ages, so both releases still exchange records during an upgrade.

With 10,000 clips on 21 poles (`bench/custody/three-days.toml`, seed 101, one run each), control traffic on the idle site stays at 0.4-0.5% of the
worst channel. The comparisons that repeat after 10 minutes raise one window of 20 s from 0.5% to 1.4%.

## Eviction order

The queue was ordered by when this process suspended each obligation, which after a restart is the order of stream identifiers, the same
on every pole. Storing that time was the obvious fix, but it is wrong for a pole that was off: it suspends a night's expiries and withdrawals
in one instant. The time now comes from the ages of the records, so nothing new is stored.

A related fault: running time was saved every 30 s, so a restart of all poles brought a clip that had just expired back. An expiry now saves it.

## Suspend

The daemon's clock was `CLOCK_MONOTONIC`, which stands still during a suspend, so a camera believed that it was on schedule. It is now
`CLOCK_BOOTTIME`. Asio's timers still use the other clock, so every wait must be relative. A paused virtual machine can lose time on both, so
the camera also signs a revision when its wall clock runs ahead.

## Forgetting

A full directory dropped ended records with no trace, and then took them from a phone as new. Replicated tombstones would need a signer, and
would be records again. Local ones do not protect a pole with a new disk. But an eviction leaves the index half full, on that pole too, so
its size tells that something may have been forgotten: from 18 MiB on, phones' records are refused. Local tombstones cover custody and the records
that poles and publishers return. Those are accepted and stay ended; refusing them would make every reconciliation fetch them again.

## The publisher's limit

To protect segments whose ledger entries were lost, a store that started with over 1 GiB unpinned raised that limit to its capacity. One crash during a clip
was enough. Now only a pole protects such segments, each by itself, and the limit never changes.
