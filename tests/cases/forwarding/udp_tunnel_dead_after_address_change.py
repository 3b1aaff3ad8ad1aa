#!/usr/bin/python3 -B
"""A UDP tunnel that listens on 0.0.0.0 never recovers after its host gets another address.

The pole is behind a NAT router with a fixed public address, and its private address changes, as
with a new DHCP lease. The tunnel must carry a route again within 40 s.
Usage: SCRIPT CHECKOUT [--control]. In the control the same private address is assigned again.
"""

import subprocess
import time

from harness.case import require_condition, run_case, wait_until
from harness.network import Bridge
from harness.sites.forwarding import ForwardingSite


def configure_nat(private_address):
    """Translates between `private_address` and 192.0.2.1 without state, as after the router's
    restart."""
    subprocess.run(
        ["nft", "-f", "-"],
        check=True,
        text=True,
        input=f"""
        flush ruleset
        table ip router {{
            chain inbound {{ type filter hook prerouting priority -300;
                ip saddr 10.0.0.0/24 ip saddr set 192.0.2.1; }}
            chain outbound {{ type route hook output priority -300;
                ip daddr 192.0.2.1 ip daddr set {private_address}; }}
        }}
        """,
    )


def detect_fault(checkout, is_control):
    with ForwardingSite(checkout, ["pole", "pole-offsite"]) as site:
        uplink = Bridge(site, "uplink")
        uplink.add_node("pole", link=None)
        for command in ("address add 10.0.0.1/24", "address add 192.0.2.2/24"):
            subprocess.run(f"ip {command} dev uplink".split(), check=True)

        def assign_private_address(address):
            uplink.run_in_node("pole", f"ip address add {address}/24 dev uplink")
            uplink.run_in_node("pole", "ip route replace default via 10.0.0.1")
            configure_nat(address)

        def is_tunnel_up():
            return site.has_route("pole-offsite", "pole")

        assign_private_address("10.0.0.100")
        site.add_tunnel(
            "pole", protocol="udp", listen="0.0.0.0:6363", remote="192.0.2.2:6363", mbps=10
        )
        site.add_tunnel(
            "pole-offsite",
            protocol="udp",
            listen="192.0.2.2:6363",
            remote="192.0.2.1:6363",
            mbps=10,
        )
        site.start_nodes()
        require_condition(wait_until(is_tunnel_up, 15), "a route over the tunnel")
        uplink.run_in_node("pole", "ip -4 address flush dev uplink")
        require_condition(
            wait_until(lambda: not is_tunnel_up(), 30), "the outage to remove the route"
        )
        assign_private_address("10.0.0.100" if is_control else "10.0.0.101")
        restored_at = time.monotonic()
        has_recovered = wait_until(is_tunnel_up, 40)
        print(
            f"tunnel {'up' if has_recovered else 'still down'} after"
            f" {time.monotonic() - restored_at:.0f} s; drops: {site.get_status('pole')['drops']}"
        )
        if not has_recovered:
            site.stop_nodes("pole")
            site.start_nodes("pole")
            require_condition(
                wait_until(is_tunnel_up, 15),
                "the new address to work after a restart of the daemon",
            )
            print("the tunnel is up after a restart of the daemon")
        return not has_recovered


run_case(detect_fault)
