#!/usr/bin/python3 -B
"""After status 3, `export` refuses to resume once one of the file's versions has been withdrawn.

The status is 3 because the last version's custodians are off. Expected: once they return, the same
command exits with 0. Control: no withdrawal.
"""
import signal
import time

from harness.case import require_condition, run_case
from harness.sites.directory import DirectorySite

NAME, FIRST_POLES, SECOND_POLES = "/h/live/main", ["p1", "p2", "p3"], ["p4", "p5", "p6"]
EXPORT_ARGUMENTS = ("export", NAME, "--copy", "-o", "main.mkv")


def record_feed(site, node):
    """Returns the feed's versioned name, and stops `node`."""
    feed = site.start_feed(node, NAME)
    publication = site.wait_for_acknowledgements(node, NAME, 1)
    feed.send_signal(signal.SIGINT)
    require_condition(site.finish_cli(feed).returncode == 0, f"publish failed on {node}")
    site.stop_nodes(node)
    return publication["stream"]["versioned_name"]


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "spare", *FIRST_POLES, *SECOND_POLES]) as site:
        site.start_nodes("camera", *FIRST_POLES)
        first_version = record_feed(site, "camera")
        site.start_nodes("spare", *SECOND_POLES)
        time.sleep(2)
        site.stop_nodes(*FIRST_POLES)
        record_feed(site, "spare")
        site.stop_nodes(*SECOND_POLES[1:])
        site.start_nodes(*FIRST_POLES)
        site.wait_for_neighbors("p1", 3)
        site.stop_nodes("p4")
        status = site.run_cli("p1", *EXPORT_ARGUMENTS, "--timeout", 3).returncode
        require_condition(status == 3, f"the first export exited with {status}")
        site.start_nodes(*SECOND_POLES)
        site.wait_for_neighbors("p1", 5)
        if not is_control:
            site.run_checked("p1", "withdraw", first_version)
        status = site.run_cli("p1", *EXPORT_ARGUMENTS, "--timeout", 20).returncode
        return [f"the repeated export exits with {status}"] if status else []


run_case(detect_fault)
