#!/usr/bin/python3 -B
"""After the manual's change of site key, poles still execute the package that the old key signed.
Usage: SCRIPT CHECKOUT [--control]. Exit status: 1 with the fault, 0 without it, 2 if the set-up
fails.
Steps:
  1. Switch three poles to a release with a package and a configuration. --control only stages it.
  2. Follow docs/stolen-devices.md, "The operator's computer": create a new site, provision every
  pole again,
     copy the files and restart.
Expected: the poles run the installed program with the new files, and `fleet status` shows
release 0. A daemon that refuses to start on another site's data_directory also passes. Observed:
the launcher executes the old key's package with the old key's overrides. `fleet status` shows
"downloading 100%" and says that the active configuration overrides no key.
"""
import os
import shutil
import time

from harness.case import run_case, wait_until
from harness.sites.fleet import FleetSite


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2", "p3"], ["operator-pc"]) as site:
        site.provision_site()
        site.start_nodes()
        site.wait_for_routes("operator-pc", 3)
        (site.directory / "fleet.toml").write_text('wifi_ssid = "Set by the stolen key"\n')
        site.run_checked(
            "operator-pc",
            "fleet",
            "send",
            "--config",
            "fleet.toml",
            "--package",
            site.build_package(checkout, "release.deb"),
        )
        if not is_control:
            site.run_checked("operator-pc", "fleet", "switch", "--rejoin-timeout", "12")
        site.stop_nodes(*site.nodes)

        for path in ("keys", "poles", "hosts/operator-pc"):
            shutil.rmtree(site.directory / path)
        site.provision_site()
        site.start_nodes(should_wait=False)
        if wait_until(lambda: all(site.daemons[pole].poll() in (1, 2) for pole in site.poles), 4):
            print("The poles refuse the old data_directory:", site.read_log("p1").splitlines()[-1])
            return False
        time.sleep(15)
        site.wait_for_routes("operator-pc", 3)
        site.run_cli("operator-pc", "fleet", "status")
        program_path = os.readlink(f"/proc/{site.daemons['p1'].pid}/exe")
        description = site.fetch_as_operator("p1", "/api/site").decode()
        print(f"p1 executes {program_path}\np1 /api/site: {description}")
        return "/data/releases/" in program_path or "stolen key" in description


run_case(detect_fault)
