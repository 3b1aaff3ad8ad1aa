#!/usr/bin/python3 -B
"""A release's Wi-Fi password can be read on the link between two poles.

The script relays the tunnel's datagrams. Expected: none has the password. --control sends a
release without the Wi-Fi settings.
"""
import socket
import threading

from harness.case import run_case
from harness.site import TUNNEL_PORT
from harness.sites.fleet import FleetSite

PASSWORD = "correct-horse"


def relay_datagrams(relay, peers_by_address, captured_datagrams):
    while True:
        datagram, sender = relay.recvfrom(65536)
        captured_datagrams.append(datagram)
        relay.sendto(datagram, peers_by_address[sender])


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2"]) as site:
        site.provision_site("--country", "GB", "--wifi-password", PASSWORD)
        relay = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        relay.bind((f"{site.subnet}.250", TUNNEL_PORT))
        for pole, peer in (("p1", "p2"), ("p2", "p1")):
            path = site.get_host_directory(pole) / "ridgecastd.toml"
            remote = f'remote = "{site.get_address(peer)}:'
            path.write_text(path.read_text().replace(remote, f'remote = "{site.subnet}.250:'))
        first, second = ((site.get_address(pole), TUNNEL_PORT) for pole in site.poles)
        captured_datagrams = []
        arguments = (relay, {first: second, second: first}, captured_datagrams)
        threading.Thread(target=relay_datagrams, args=arguments, daemon=True).start()
        site.start_nodes()
        site.wait_for_routes("p1", 1)
        if is_control:
            site.send_config("p1", "cache_mb = 100\n")
        else:
            site.run_checked("p1", "fleet", "send", "--wifi", "poles")
        return any(PASSWORD.encode() in datagram for datagram in captured_datagrams)


run_case(detect_fault)
