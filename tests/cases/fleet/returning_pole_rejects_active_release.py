#!/usr/bin/python3 -B
"""A pole that missed an --allow-service-change switch rolls back from every later release.
Usage: SCRIPT CHECKOUT [--control]. Exit status: 1 with the fault, 0 without it, 2 if the set-up
fails.
Steps:
  1. Stop p4. Switch the other poles to release 1, which stops HTTPS, with --allow-service-change.
  2. Switch them to release 2, which only adds `cache_mb`, and so needs no flag. --control omits
  this.
  3. Start p4.
Expected (docs/fleet.md): a silent pole "catches up when it returns".
Observed: p4 tries the active release, reports "the player no longer answered over HTTPS", and stays
on release 0. A plain `fleet switch`, which the error message recommends, fails in the same way.
"""

from harness.case import require_condition, run_case, wait_until
from harness.sites.fleet import FleetSite

SWITCH_ARGUMENTS = ("fleet", "switch", "--rejoin-timeout", "12")


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2", "p3", "p4"], ["operator-pc"]) as site:
        site.provision_site()
        site.start_nodes()
        site.wait_for_routes("operator-pc", 4)
        site.stop_nodes("p4")
        site.send_config("operator-pc", "tls_certificates = []\n")
        site.run_checked("operator-pc", *SWITCH_ARGUMENTS, "--allow-service-change")
        if not is_control:
            site.send_config("operator-pc", "tls_certificates = []\ncache_mb = 100\n")
            site.run_checked("operator-pc", *SWITCH_ARGUMENTS)
        site.start_nodes("p4")

        def get_final_state():
            state = site.get_fleet_poles("operator-pc").get("p4", {}).get("state")
            return state if state in ("current", "rolled_back") else None

        state = require_condition(
            wait_until(get_final_state, 70), "p4 has no final state after 70 s"
        )
        site.run_cli("operator-pc", "fleet", "status")
        return state != "current"


run_case(detect_fault)
