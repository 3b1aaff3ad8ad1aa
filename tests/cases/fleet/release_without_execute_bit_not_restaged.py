#!/usr/bin/python3 -B
"""FLE7: a pole stages a damaged release again.

Trigger: the release's program loses its execute bits while the pole is off. Control: one of its
bytes changes.
"""
from harness.case import run_case, wait_until
from harness.sites.fleet import FleetSite


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2", "p3"], ["operator-pc"]) as site:
        site.provision_site()
        package = site.build_package(checkout, "ridgecastd.deb")
        site.start_nodes()
        site.wait_for_routes("operator-pc", 3)
        site.run_checked("operator-pc", "fleet", "send", "--package", package)
        site.run_checked("operator-pc", "fleet", "switch", "--rejoin-timeout", 8)
        site.stop_nodes("p3")
        (program,) = site.get_host_directory("p3").glob("data/releases/*/usr/bin/ridgecastd")
        if is_control:
            program.write_bytes(program.read_bytes() + b"\0")
        else:
            program.chmod(0o644)
        site.supervise_node("p3")
        if wait_until(
            lambda: site.get_fleet_poles("operator-pc")["p3"]["state"] == "current", 60, 2
        ):
            return False
        site.run_cli("operator-pc", "fleet", "status")
        return site.run_cli("operator-pc", "fleet", "switch", "--rejoin-timeout", 8).returncode != 0


run_case(detect_fault)
