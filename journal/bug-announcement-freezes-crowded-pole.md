# A safety announcement froze a crowded pole's viewers

Found in simulation by the model that wrote [safety-announcements.md](safety-announcements.md).

**Symptom.** With 1,300 browsers on front-row, three announcements lowered `admitted_good_ratio` from 0.75-0.93 to 0.53-0.66.

**Cause.** We expected [full buffers](bug-overfull-pole-freezes-viewers.md) to be enough, but the ratio still fell from 0.95 to 0.72 (seed 44). Each announcement for a refused page held a thirtieth of the
segments' window until the phone's next beacon. The radio's busy time fell from 0.83 to 0.37, and one announcement cost the viewers 1.1 s of buffer.

**Fix.** Such messages have a window of their own, for 8 pages at a time. The same seed then had 0.948, and with the final admission rule 0.994, against 0.995 with no announcement.

**Tests.** `ResponseQueueTest.UrgentMessagesAndSegmentsDoNotWaitForEachOther`; `tests/cases/simulation/announcement_freezes_crowded_pole.py`.

**Cost.** The 99th percentile of the delay on that site rose from 2.7 to 3.2 s. A pole wakes about 80 pages a second for it; the others get it with their next ping.
On a shared channel the old rule stays, because [more deliveries were late](bug-announcements-late-or-hidden.md) without it.

**It recurred on one seed in four to six,** with an admitted ratio of 0.78 against 0.99. One slow phone had made the pole count its channel as shared, so the old rule applied, and the radio was 0.11 busy for 5 s.
My first guess, frames for departed phones in the best-effort queue, was wrong; a trace of the window showed 82 messages and no segment in it. The old rule now applies only while segments have no backlog.
Seed 48 went from 0.778 to 0.995, and five more seeds have 0.993 to 0.998, with every announcement on time. The test is `ResponseQueueTest.UrgentMessagesDisplaceNoBacklogOfSegments`.

**Open.** Announcements no longer go ahead of all waiting segments, as a later review noted: beyond 8 pages they wait for each other while segments go on. That order is what froze the viewers, so it was not restored.
`ResponseQueueTest.NoSegmentPrecedesAWaitingUrgentMessage` is expected to fail.
