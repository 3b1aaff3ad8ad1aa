#!/usr/bin/python3 -B
"""ANN3: a cleared announcement does not return after a restart, unless the pole has no
neighbour.

Trigger: 11 poles of a chain with 20% packet loss restart together, having missed 41 records.
Control: only the last pole restarts. A pole shows its stored announcements to pages once it is
ready.
"""
import time
from lifecycle_site import Site, require_condition, run_script, wait_until

POLES = [f"p{index}" for index in range(1, 13)]


def run_scenario(checkout, is_control):
    with Site(checkout, POLES, list(zip(POLES, POLES[1:]))) as site:
        site.require_cli(None, "key", "publisher", "crew", "/h", is_quiet=True)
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
        site.require_cli("p1", "safety", "clear", announcement_id)
        for index in range(40):
            site.require_cli(
                "p1", "announce", f"/h/service/{index}", "--key", "keys/crew.key", is_quiet=True
            )
        time.sleep(4)
        site.loss_ratio = 0.2
        site.start_nodes(*restarted_poles, should_wait=False)
        require_condition(
            wait_until(lambda: site.get_status(POLES[-1]).get("is_ready"), 60, 0.05),
            "the last pole is not ready",
        )
        neighbors = site.get_status(POLES[-1])["neighbors"]
        announcements = site.call_method(POLES[-1], "list_announcements")["result"]
        require_condition(neighbors or not announcements, "the last pole has no neighbour")
        return (
            [f"{POLES[-1]} is ready and connected, and has {announcement_id} in force"]
            if announcements
            else []
        )


run_script(run_scenario)
