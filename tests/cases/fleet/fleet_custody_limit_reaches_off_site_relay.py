#!/usr/bin/python3 -B
"""CUS11: an off-site relay with `custody_mb = 0` takes no custody, also after the manual's
"Sizing disks".

Trigger: fleet.toml has the manual's `custody_mb = 49152`. Control: it has another key.
"""
from harness.case import run_case
from harness.sites.fleet import FleetSite
from harness.video import create_video


def detect_fault(checkout, is_control):
    links = [("crew", "p1"), ("p1", "p2"), ("p1", "relay"), ("p2", "p3"), ("p3", "p4")]
    with FleetSite(
        checkout, ["p1", "p2", "p3", "p4", "relay"], ["crew"], links, {"relay": "custody_mb = 0"}
    ) as site:
        site.provision_site()
        site.start_nodes()
        site.wait_for_routes("crew", 5)
        site.send_config("crew", "cache_mb = 100\n" if is_control else "custody_mb = 49152\n")
        site.run_checked("crew", "fleet", "switch", "--rejoin-timeout", 20)
        site.run_checked(
            "crew",
            "publish",
            "/hartwell/replay/goal",
            create_video("goal.y4m", 4),
            "--preset",
            "light",
        )
        used_bytes = {pole: site.get_status(pole)["custody_used_bytes"] for pole in site.poles}
        print("custody_used_bytes:", used_bytes)
        return used_bytes["relay"] > 0


run_case(detect_fault)
