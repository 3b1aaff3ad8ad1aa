#!/usr/bin/python3 -B
"""`fleet send` restarts a pole into a release from which that pole has already rolled back.
Usage: SCRIPT CHECKOUT [--control]. Exit status: 1 with the fault, 0 without it, 2 if the set-up
fails.
Steps:
  1. Switch to release 1, whose `web_root` p4 loses after staging it. p4 rolls back.
  2. Send release 2 as a correction, and try it on p4. That trial fails too. --control omits the
  trial.
  3. Run only `fleet send` for release 3, and request p4's player four times a second.
Expected (docs/fleet.md): with `send`, "nothing restarts", so it can run during a show.
Observed: p4 restarts into release 1, and serves nothing until it has rolled back again.
"""
import shutil
import time

from harness.case import require_condition, run_case
from harness.sites.fleet import FleetSite

SWITCH_ARGUMENTS = ("fleet", "switch", "--rejoin-timeout", "12", "--trial-pole")
GATEWAY_OVERRIDE = '[gateway]\nweb_root = "festival-web"\n'


def count_release_starts(site, node):
    return site.read_log(node).count("fleet: starting release")


def stage_failing_release(site, config_text):
    """p4 has the release's `web_root` only while it stages the release."""
    web_root = site.get_host_directory("p4") / "festival-web"
    shutil.copytree(site.directory / "web", web_root)
    site.send_config("operator-pc", config_text)
    shutil.rmtree(web_root)


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2", "p3", "p4"], ["operator-pc"]) as site:
        site.provision_site()
        for pole in ("p1", "p2", "p3"):
            shutil.copytree(site.directory / "web", site.get_host_directory(pole) / "festival-web")
        site.start_nodes()
        site.supervise_node("p4")
        site.wait_for_routes("operator-pc", 4)
        stage_failing_release(site, GATEWAY_OVERRIDE)
        site.run_cli("operator-pc", *SWITCH_ARGUMENTS, "p1", "p2", "p3")
        state = site.get_fleet_poles("operator-pc")["p4"]["state"]
        require_condition(state == "rolled_back", f"expected p4 to be rolled_back, got {state}")
        stage_failing_release(site, "cache_mb = 100\n" + GATEWAY_OVERRIDE)
        if not is_control:
            exit_status = site.run_cli("operator-pc", *SWITCH_ARGUMENTS, "p4").returncode
            require_condition(
                exit_status == 1, f"expected the trial to exit with 1, got {exit_status}"
            )
        time.sleep(12)

        site.fetch_as_operator("p4", "/")
        start_count = count_release_starts(site, "p4")
        site.send_config("operator-pc", "cache_mb = 100\n")
        failure_count = 0
        for _ in range(80):
            try:
                site.fetch_as_operator("p4", "/")
            except OSError:
                failure_count += 1
            time.sleep(0.25)
        restart_count = count_release_starts(site, "p4") - start_count
        print(
            f"After `fleet send`, p4 restarted {restart_count} times, and {failure_count} of 80"
            " requests failed."
        )
        return restart_count > 0


run_case(detect_fault)
