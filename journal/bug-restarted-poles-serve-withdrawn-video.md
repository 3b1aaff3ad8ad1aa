# Poles that restarted together served withdrawn video

Found by three models at 82b5ee6, which tested the directory, recorded histories and the operator's tools.

**Symptom.** From 1.3 s after their start, for up to 5 s, they served a withdrawn clip or listed a cleared announcement, although a running pole was
reachable.

**Cause.** A pole became ready after 1.2 s of agreeing with neighbours that were themselves catching up.

**Fix.** A pole with records listens for 3 s. Hearing a ready pole or an unknown hash, or pulling a record from before its start, extends that by 3 s.
Summaries carry the remaining wait, and neighbours adopt its end, so it crosses a chain but cannot sustain itself in a ring. The limit is 10 s for
what a pole hears, and 30 s for records that are moving.

**Wrong guesses.** A hop count to the nearest ready pole would fail when the one running pole was isolated, because that pole starts to catch up too.
A wait that was rounded down to 100 ms at each hop, and sent with the ordinary summaries, lapsed after 15 to 21 hops; it now has units of 20 ms and is
sent at once. Listening for 3 s on an empty site broke the bound of 2 s on a first start, and protects nothing.

**Tests.** `ReadinessTest`; `tests/cases/directory/restarted_chain_serves_withdrawn_clip.py` and `restarted_chain_shows_cleared_announcement.py`;
`tests/cases/history/restarted_poles_serve_withdrawn_clip.py`.

**Cost.** With no ready pole in reach, a pole that has records becomes ready after at least 3 s instead of 1.2 s.

**Under heavy loss.** At 40% loss, 2 of 30 simulated restarts had no adjacency over that link after 10 s, so the poles then served what they knew. A pole now waits up to 30 s for as long as it hears a ready neighbour
with other records (`ReadinessTest.APoleThatHearsOnlySummariesFor20SecondsWaitsForItsNeighbor`). Such summaries from a node that never authenticates delay a start with no ready neighbour by 30 s, not 10 s.
A publisher that starts with no records [keeps the limit of 10 s](bug-busy-backbone-delays-records.md).
A pole that hears nothing cannot tell that from being cut off.

With the fix disabled, `APoleThatHearsOnlySummariesFor20SecondsWaitsForItsNeighbor` failed.

**One restart in a hundred.** The chain's script still failed in 1 of 190 runs at 38ae53e0 and 2 of 190 at d0cbddac, and a chain of 12 in virtual time, restarted six times, on 2 of 200 seeds.
The first guess was that extensions of under 0.5 s, which are not announced at once, lapse along the chain. Adding them up changed nothing: 4 of 600 seeds. A trace of the waits showed the cause.
The records had reached a pole that was not yet ready, and its neighbour's pull failed for 3 s. That neighbour had reconciled with it before, so its unknown hash extended nothing, and the whole chain became ready.
A pole that has pulled missed records now extends the wait while an unready neighbour has fewer: 0 of 400 seeds. One seed of those has a pole with no records at all that becomes ready after 1.2 s, which serves nothing stale.

**Two gaps in that fix.** A review found both by reading, and `ReadinessTest` reproduced each on its first run.

| gap | effect | fix |
| --- | --- | --- |
| Only a pull set the expected number of records. A pole passes what it has pulled on by a push | The pole after the pushed one became ready without the records, 5 s after its start | A push of missed records sets it too. It extends no wait by itself |
| A clearance replaces its announcement, as a document replaces its predecessor, so the number stays the same | A restarted pole showed a cleared safety announcement | A neighbour also lacks records if its hash is one that this pole had before they arrived |

That hash is taken at each neighbour's summary, which computes it anyway. Taking it before each push would hash all records again for every push.
