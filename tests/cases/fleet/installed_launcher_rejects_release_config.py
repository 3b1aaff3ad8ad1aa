#!/usr/bin/python3 -B
"""After a fleet upgrade, copying a newly provisioned configuration stops the pole at every start.
Usage: PREVIOUS_CHECKOUT=DIRECTORY SCRIPT CHECKOUT [--control]
Exit status: 1 with the fault, 0 without it, 2 if the set-up fails.
Steps:
  1. Provision and start three poles with the previous release, and upgrade them with `fleet`.
  2. With the new `ridgecast`, replace the operator's token as docs/monitoring.md says: delete
  its file,
     provision again and copy the configuration. Restart p1. --control also installs the new
     daemon on it.
Expected: p1 starts its confirmed release, which accepts that configuration. Observed: the
installed program exits with 2 at every start: "'access_broadcast_mbps' is an unknown key".
"""

from harness.case import get_previous_checkout, run_case, wait_until
from harness.sites.fleet import FleetSite


def detect_fault(checkout, is_control):
    with FleetSite(get_previous_checkout(), ["p1", "p2", "p3"]) as site:
        site.provision_site("--country", "GB")
        site.start_nodes(*site.poles)
        site.wait_for_routes("p2", 2)
        package_name = site.build_package(checkout, "release.deb", version="99")
        site.run_checked("p2", "fleet", "send", "--package", package_name, checkout=checkout)
        site.run_checked(
            "p2",
            "fleet",
            "switch",
            "--rejoin-timeout",
            "12",
            checkout=checkout,
        )

        (site.directory / "keys/operator.token").unlink()
        site.run_checked(None, "provision", "poles.csv", "--output", "poles", checkout=checkout)
        site.stop_nodes("p1")
        site.install_files("p1")
        if is_control:
            site.checkout = checkout
        site.supervise_node("p1")
        is_ready = wait_until(lambda: site.get_status("p1").get("is_ready"), 40)
        print(site.read_log("p1").splitlines()[-1][:220])
        return not is_ready


run_case(detect_fault)
