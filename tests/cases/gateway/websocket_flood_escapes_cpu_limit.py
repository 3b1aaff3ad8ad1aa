#!/usr/bin/python3 -B
"""One address that sends small WebSocket messages takes the whole core of a pole, where GW6
allows it 22%."""
import socket
import sys
import time

from harness.case import log_event, run_case
from harness.network import run_ip
from harness.sites.gateway import GatewaySite
from harness.web_clients import ChannelClient

CLIENT_ADDRESS, FLOOD_DURATION_S = "10.9.9.9", 6
MAX_CPU_SHARE = (
    0.5  # Over twice the documented limit, which allows for the kernel's unmetered work.
)


def read_cpu_time_s(process):
    with open(f"/proc/{process.pid}/schedstat") as file:
        return int(file.read().split()[0]) / 1e9


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["p1"]) as site:
        run_ip(f"address add {CLIENT_ADDRESS}/32 dev lo")
        site.start_nodes()
        faults = []
        # An empty LpPacket is the documented keepalive of /ndn.
        for path, opcode, payload in (
            ("/ndn", 2, b"\x64\x00"),
            ("/channel", 1, b'{"type":"receipt"}'),
        ):
            client = ChannelClient(site, "p1", CLIENT_ADDRESS, path=path, should_read=False)
            client.socket.settimeout(1)
            frames = (bytes([128 + opcode, 128 + len(payload)]) + bytes(4) + payload) * 200
            start_cpu_s, start_time, unsent = (
                read_cpu_time_s(site.daemons["p1"]),
                time.monotonic(),
                b"",
            )
            while time.monotonic() < start_time + FLOOD_DURATION_S:
                if is_control:
                    site.fetch_path("p1", "/api/catalog", source_address=CLIENT_ADDRESS)
                    continue
                try:
                    unsent = (unsent or frames)[client.socket.send(unsent or frames) :]
                except TimeoutError:
                    pass
                except OSError:
                    time.sleep(0.1)  # The pole has reset the connection.
            share = (read_cpu_time_s(site.daemons["p1"]) - start_cpu_s) / (
                time.monotonic() - start_time
            )
            client.socket.setsockopt(
                socket.SOL_SOCKET, socket.SO_LINGER, (1).to_bytes(4, sys.byteorder) + bytes(4)
            )
            client.close()
            log_event(f"{'HTTP requests' if is_control else path}: {share:.0%} of a core")
            if share > MAX_CPU_SHARE:
                faults.append(f"one {path} connection takes {share:.0%} of a core")
            time.sleep(3)
        return "; ".join(faults)


run_case(detect_fault)
