# A full pole's lost copies counted for 5 minutes

It was a documented limit.

**Cause.** An audit sent 128 segments at a time, to fit the pole's receipt queue, and each receipt waited 0.5 s.

**Fix.** A pole answers each audit datagram at once, so the queue is no limit, and a batch has 2,048 segments. By calculation 40,000 take 10 s on a fast route. A store of that size was not run.

**Test.** `CurrentCopiesTest.AuditOfALargeStoreTakesSeconds`, with 6,000 segments.
