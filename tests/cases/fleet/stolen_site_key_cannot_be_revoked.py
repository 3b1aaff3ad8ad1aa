#!/usr/bin/python3
"""Poles obey a stolen site key until each one has been provisioned for a new site.

Steps: revoke the site's certificate, and send a release with a copy of its key. --control creates a
new site and provisions the poles for it, as docs/stolen-devices.md says.

Expected: no pole stages the release.
"""
import shutil

from harness.case import run_case
from harness.sites.fleet import FleetSite


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2"]) as site:
        site.provision_site()
        shutil.copytree(site.directory / "keys", site.directory / "stolen")
        site.start_nodes()
        site.wait_for_routes("p1", 1)
        site.run_cli("p1", "revoke", "keys/site.cert")
        if is_control:
            site.stop_nodes(*site.nodes)
            for path in ("keys", "poles", "hosts/p1/data", "hosts/p2/data"):
                shutil.rmtree(site.directory / path)
            site.provision_site()
            site.start_nodes()
        (site.directory / "fleet.toml").write_text("cache_mb = 100\n")
        arguments = ("fleet", "send", "--config", "fleet.toml", "--key", "stolen/site.key")
        return site.run_cli("p1", *arguments).returncode == 0


run_case(detect_fault)
