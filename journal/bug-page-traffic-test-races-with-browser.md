# The test of the page's traffic failed now and then

CI found it at 1cc9473: the page seemed to have received 658,650 bytes beside its video, not 38,249.

**Cause.** The test was wrong. It read the page's log of messages, closed the browser, and then read the proxy's byte counts.
A segment that arrived in between was in the second and not in the first.

**Fix.** The test cuts both directions of the recorded channel after the last message in the log. Its bounds are unchanged.

**Cost.** None; the product did not change.

**Wrong guess.** One earlier failure under load was put down to the load.

**Test.** With a pause of 3 s after the log is read, `test_the_simulated_page_makes_the_same_requests_as_chromium` failed before the change and passes after it.
