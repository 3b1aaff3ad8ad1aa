#!/usr/bin/python3 -B
"""A pole does not start while the `listen` address of its UDP uplink tunnel is not assigned.

It must join its other neighbour, and use the tunnel once the uplink has its address.
Usage: SCRIPT CHECKOUT [--control]. In the control the uplink has its address from the start.
"""

import subprocess

from harness.case import run_case, wait_until
from harness.sites.forwarding import ForwardingSite


def assign_uplink_address():
    subprocess.run("ip address replace 192.0.2.1/32 dev lo".split(), check=True)


def detect_fault(checkout, is_control):
    subprocess.run("ip address add 192.0.2.2/32 dev lo".split(), check=True)
    with ForwardingSite(checkout, ["pole-uplink", "pole-neighbor", "pole-offsite"]) as site:
        site.link_nodes("pole-uplink", "pole-neighbor")
        site.add_tunnel(
            "pole-uplink", protocol="udp", listen="192.0.2.1:6363", remote="192.0.2.2:6363", mbps=10
        )
        site.add_tunnel(
            "pole-offsite",
            protocol="udp",
            listen="192.0.2.2:6363",
            remote="192.0.2.1:6363",
            mbps=10,
        )
        if is_control:
            assign_uplink_address()
        site.start_nodes("pole-neighbor", "pole-offsite")
        site.start_nodes("pole-uplink", should_wait=False)
        has_joined = wait_until(lambda: site.has_route("pole-neighbor", "pole-uplink"), 10)
        print(
            f"exit status: {site.daemons['pole-uplink'].poll()}; log:"
            f" {open('pole-uplink.log').read().strip()}"
        )
        assign_uplink_address()
        return not has_joined or not wait_until(
            lambda: site.has_route("pole-neighbor", "pole-offsite"), 20
        )


run_case(detect_fault)
