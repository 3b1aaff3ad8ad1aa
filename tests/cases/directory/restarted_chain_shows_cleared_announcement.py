#!/usr/bin/python3 -B
"""ANN3: a cleared announcement does not return after a restart, unless the pole has no
neighbour.

Trigger: 11 poles of a chain with 20% packet loss restart together, having missed 41 records.
Control: only the last pole restarts. A pole shows its stored announcements to pages once it is
ready.
"""
import time
from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

POLES = [f"p{index}" for index in range(1, 13)]


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, POLES, list(zip(POLES, POLES[1:]))) as site:
        site.run_checked(None, "key", "publisher", "crew", "/h", is_quiet=True)
        site.start_nodes()
        announcement_id = site.run_json("p1", "safety", "announce", "Leave the open fields now.")[
            "id"
        ]
        require_condition(
            wait_until(lambda: site.run_json(POLES[-1], "safety", "list")["announcements"]),
            "no replication",
        )
        time.sleep(1)
        restarted_poles = POLES[-1:] if is_control else POLES[1:]
        site.stop_nodes(*restarted_poles)
        site.run_checked("p1", "safety", "clear", announcement_id)
        for index in range(40):
            site.run_checked(
                "p1", "announce", f"/h/service/{index}", "--key", "keys/crew.key", is_quiet=True
            )
        time.sleep(4)
        site.set_datagram_loss(20)
        site.start_nodes(*restarted_poles, should_wait=False)
        require_condition(
            wait_until(lambda: site.get_status(POLES[-1]).get("is_ready"), 60, 0.05),
            "the last pole is not ready",
        )
        neighbors = site.get_status(POLES[-1])["neighbors"]
        announcements = site.get_reply(POLES[-1], "list_announcements")["result"]
        require_condition(neighbors or not announcements, "the last pole has no neighbour")
        return (
            [f"{POLES[-1]} is ready and connected, and has {announcement_id} in force"]
            if announcements
            else []
        )


run_case(detect_fault)
