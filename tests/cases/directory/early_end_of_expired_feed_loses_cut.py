#!/usr/bin/python3 -B
"""B3, CUS9: an acknowledged cut stays `untrusted` when its expired source gets too low an end.

Trigger: a feed with --retention has a cut with none. The camera and the three custodians lose
power. The camera returns with a new disk at other poles, and signs a lower bound of the feed's
length. The custodians return with their disks, one retention period after that.
Expected: the cut outlives its source, and plays from its custodians.
Control: the custodians return as soon as the length is signed.
"""
import shutil
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

FEED, CUT, RETENTION_S = "/h/live/main", "/h/replay/goal", 12
CUSTODIANS = ["p4", "p5", "p6"]
LINKS = "camera-p4 p4-p5 p4-p6 p5-p6 p6-p1 p1-p2 p2-p3 camera-p3"


def detect_fault(checkout, is_control):
    links = [tuple(link.split("-")) for link in LINKS.split()]
    with DirectorySite(checkout, ["camera", "p1", "p2", "p3", *CUSTODIANS], links) as site:
        site.set_link_loss([("camera", "p3")], 100)
        site.start_nodes()
        publisher = site.start_feed("camera", FEED, "--retention", RETENTION_S)
        site.wait_for_acknowledgements("camera", FEED, 2)
        cut = site.run_json("camera", "cut", FEED, CUT, "--last", 2)["stream"]["versioned_name"]
        require_condition(not site.get_status("p1")["custody_used_bytes"], "p1 has custody")
        publisher.kill()
        site.stop_nodes("camera", *CUSTODIANS)
        shutil.rmtree("camera")
        site.heal_partitions()
        site.start_nodes("camera")

        def has_feed_ended():
            versions = site.run_json("p1", "ls", FEED, "--all")["versions"]
            return (
                versions[0]["state"] != "active"
                or site.get_reply("p1", "resolve_name", name=FEED, timeout=3)["result"][
                    "segment_count"
                ]
                is not None
            )

        require_condition(wait_until(has_feed_ended, 70), "the daemon did not end the feed")
        time.sleep(0 if is_control else RETENTION_S + 1)
        site.start_nodes(*CUSTODIANS)
        wait_until(lambda: site.list_states("p4")[cut] == "active", 15)
        site.run_cli("p4", "ls", "--all")
        if site.list_unserved_segments("p4", cut, 1):
            return [f"{cut} is {site.list_states('p4')[cut]}; all its custodians are running"]
        return []


run_case(detect_fault)
