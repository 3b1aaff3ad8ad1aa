#!/usr/bin/python3 -B
"""CUS11: an off-site relay with `custody_mb = 0` takes no custody, also after the runbook's
"Sizing disks".

Trigger: fleet.toml has the runbook's `custody_mb = 49152`. Control: it has another key.
"""
from operator_site import Site, run_script


def detect_fault(checkout, is_control):
    links = [("crew", "p1"), ("p1", "p2"), ("p1", "relay"), ("p2", "p3"), ("p3", "p4")]
    with Site(
        checkout, ["p1", "p2", "p3", "p4", "relay"], ["crew"], links, {"relay": "custody_mb = 0"}
    ) as site:
        site.provision_site()
        site.start_nodes()
        site.wait_for_routes("crew", 5)
        site.send_config("crew", "cache_mb = 100\n" if is_control else "custody_mb = 49152\n")
        site.check_cli("crew", "fleet", "switch", "--rejoin-timeout", 20, is_quiet=False)
        site.check_cli(
            "crew",
            "publish",
            "/hartwell/replay/goal",
            site.create_video("goal.y4m", 4),
            "--preset",
            "light",
            is_quiet=False,
        )
        used_bytes = {pole: site.get_status(pole)["custody_used_bytes"] for pole in site.poles}
        print("custody_used_bytes:", used_bytes)
        return used_bytes["relay"] > 0


run_script(detect_fault)
