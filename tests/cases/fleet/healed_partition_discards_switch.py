#!/usr/bin/python3
"""A healed partition discards the confirmed fleet change of one side.

Steps: while p3 and p4 are off, switch p1 and p2 to one override. While p1 and p2 are off, send two
releases to p3 and p4, and switch them to another override. --control leaves all poles on, and
keeps the first override in the second file.

Expected: each confirmed override stays in force where it was confirmed, and `fleet` names the
conflict until a release resolves it.
"""
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.fleet import FleetSite

FIRST_OVERRIDE = "custody_mb = 77\n"
SWITCH_ARGUMENTS = ("fleet", "switch", "--rejoin-timeout", 8)


def get_limits(site, pole):
    """Returns the pole's custody_mb and cache_mb."""
    require_condition(wait_until(lambda: site.get_status(pole).get("is_ready")), f"{pole} is down")
    status = site.get_status(pole)
    return status["custody_limit_bytes"] >> 20, status["cache_limit_bytes"] >> 20


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2", "p3", "p4"]) as site:
        site.provision_site()
        site.start_nodes(*site.poles[: 4 if is_control else 2])
        site.wait_for_routes("p1", 1)
        site.send_config("p1", FIRST_OVERRIDE)
        site.run_checked("p1", *SWITCH_ARGUMENTS)
        if not is_control:
            site.stop_nodes("p1", "p2")
            site.start_nodes("p3", "p4")
        site.wait_for_routes("p3", 1)
        for _ in range(2):
            site.send_config("p3", FIRST_OVERRIDE * is_control + "cache_mb = 100\n")
        site.run_checked("p3", *SWITCH_ARGUMENTS)
        if not is_control:
            site.start_nodes("p1", "p2")
        require_condition(
            wait_until(
                lambda: site.query_json("p1", "fleet", "status").get("newest_release", 0) > 1
            ),
            "p1 did not get the winning order",
        )
        site.wait_for_routes("p3", 3)
        time.sleep(10)  # A pole restarts 3 s after it has staged the active release.
        if get_limits(site, "p1")[0] != 77 or get_limits(site, "p3")[1] != 100:
            return True
        if is_control:
            return False
        poles = site.get_fleet_poles("p3")
        if not all("--resolve-conflict" in poles[pole]["error"] for pole in ("p1", "p2")):
            return True
        (site.directory / "fleet.toml").write_text(FIRST_OVERRIDE + "cache_mb = 100\n")
        send_arguments = ("fleet", "send", "--config", "fleet.toml")
        if site.run_cli("p3", *send_arguments).returncode != 1:
            return True
        return site.run_cli("p3", *send_arguments, "--resolve-conflict").returncode != 0


run_case(detect_fault)
