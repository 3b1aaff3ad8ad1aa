# The report was green for a camera or crew that published nothing

With a `kill` of the main camera at 0 s, smoke.toml reported "Yes" and 100%. So did an unwatched camera with 99% loss.

**Causes.** The plan dropped a publication whose publisher stayed down, and a viewer waited for the first real publication. A group that watched only that name became idle, and an outage
moved its taps to after the fault. The report judged sources only by their geometry and by their viewers.

**Fix.** A viewer still picks among what is published, as the specification says. If outages leave nothing, it taps on schedule and its session fails. The report also judges each feed and clip by
the share of its scheduled segments that left the publisher, whatever the fault was: none gives "No", and under 99% a warning.

**Rejected.** Letting viewers pick a dead source beside a live one. It contradicts "among those already published", and would change the figures of scenarios that kill a crew.

**Tests.** `test_report_is_not_green_if_a_publisher_delivers_too_little` in `tests/e2e/test_run_results.py`, and `tests/testbed/report/stream_delivery_test.cpp`.
