#!/usr/bin/python3 -B
"""EXP5, EXP6: after status 3, the same `export` replaces its own incomplete file without
--force.

Trigger: the status is 3 because one version of the feed is `untrusted`, and the operator then
serves it again. Control: the status is 3 because that version's custodians are off, and they
return.
"""
import signal
import time
from harness.case import require_condition, run_case
from harness.sites.directory import DirectorySite

NAME, FIRST_POLES, SECOND_POLES = "/h/live/main", ["p1", "p2", "p3"], ["p4", "p5", "p6"]
EXPORT_ARGUMENTS = ("export", NAME, "--copy", "--timeout", 3, "-o", "main.mkv")


def record_feed(site, node):
    feed = site.start_feed(node, NAME)
    site.wait_for_acknowledgements(node, NAME, 1)
    feed.send_signal(signal.SIGINT)
    require_condition(
        site.finish_cli(feed, is_quiet=True).returncode == 0, f"publish failed on {node}"
    )
    site.stop_nodes(node)


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "spare", *FIRST_POLES, *SECOND_POLES]) as site:
        site.start_nodes("camera", *FIRST_POLES)
        record_feed(site, "camera")
        site.start_nodes("spare", *SECOND_POLES)
        time.sleep(2)
        site.stop_nodes(*FIRST_POLES)
        record_feed(site, "spare")
        if not is_control:
            site.run_checked("p4", "revoke", "keys/camera.cert")
        require_condition(
            site.run_cli("p4", *EXPORT_ARGUMENTS).returncode == 3,
            "the first export did not exit with 3",
        )
        site.start_nodes(*FIRST_POLES)
        site.wait_for_neighbors("p4", 5)
        if not is_control:
            site.run_checked("p4", "revoke", "keys/camera.cert", "--keep-before", "now")
        time.sleep(3)
        status = site.run_cli("p4", *EXPORT_ARGUMENTS).returncode
        return [f"the repeated export exits with {status}"] if status else []


run_case(detect_fault)
