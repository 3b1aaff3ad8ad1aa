#!/usr/bin/python3 -B
"""With a site prefix of 200 bytes, no report fits in a datagram, and `fleet send` fails.

--control has the prefix /hartwell.
"""
from harness.case import run_case
from harness.sites.fleet import FleetSite

LONG_PREFIX = "/hartwell-ridge-site" * 10


def detect_fault(checkout, is_control):
    prefix = "/hartwell" if is_control else LONG_PREFIX
    with FleetSite(checkout, ["p1", "p2"], prefix=prefix) as site:
        site.provision_site()
        site.start_nodes()
        site.wait_for_routes("p1", 1)
        (site.directory / "fleet.toml").write_text("cache_mb = 100\n")
        return site.run_cli("p1", "fleet", "send", "--config", "fleet.toml").returncode != 0


run_case(detect_fault)
