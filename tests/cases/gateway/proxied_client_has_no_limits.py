#!/usr/bin/python3 -B
"""One client behind a reverse proxy on the gateway's host takes the whole core, or every
connection. The script connects as such a proxy does: from the gateway's own address, with
X-Forwarded-For. With --control the client makes no more than a browser's requests."""
import contextlib
import resource
import socket
import time

from harness.case import log_event, run_case
from harness.sites.gateway import GatewaySite
from harness.web_clients import HTTP_PORT

GREEDY_ADDRESS, OTHER_ADDRESS = "192.0.2.1", "192.0.2.2"
MAX_CONNECTION_COUNT, FLOOD_DURATION_S = 4096, 5
# Over twice the documented limit, which allows for the kernel's unmetered work.
MAX_CPU_SHARE = 0.5


def read_cpu_time_s(process):
    with open(f"/proc/{process.pid}/schedstat") as file:
        return int(file.read().split()[0]) / 1e9


def open_websocket(site, client_address):
    """Returns a connection to /ndn, or None if the gateway refuses it."""
    host = site.get_gateway_host("p1")
    connection = socket.create_connection((host, HTTP_PORT), 10, (host, 0))
    with contextlib.suppress(ConnectionError):
        connection.sendall(
            "GET /ndn HTTP/1.1\r\nHost: pole\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
            "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n"
            f"X-Forwarded-For: {client_address}\r\n\r\n".encode()
        )
        if b" 101 " in connection.recv(4096):
            return connection
    return connection.close()


def measure_cpu_share(site, is_control):
    # An empty LpPacket is the documented keepalive of /ndn.
    frame = b"\x82\x82" + bytes(4) + b"\x64\x00"
    with open_websocket(site, GREEDY_ADDRESS) as connection:
        connection.settimeout(0.5)
        start_cpu_s, start_time, unsent = read_cpu_time_s(site.daemons["p1"]), time.monotonic(), b""
        while time.monotonic() < start_time + FLOOD_DURATION_S:
            unsent = unsent or frame * (1 if is_control else 200)
            with contextlib.suppress(TimeoutError):
                unsent = unsent[connection.send(unsent) :]
            if is_control:
                time.sleep(0.1)
        return (read_cpu_time_s(site.daemons["p1"]) - start_cpu_s) / (time.monotonic() - start_time)


def detect_fault(checkout, is_control):
    file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    with GatewaySite(checkout, ["p1"]) as site:
        site.start_nodes()
        faults, connections = [], []
        while len(connections) < (6 if is_control else MAX_CONNECTION_COUNT):
            if not (connection := open_websocket(site, GREEDY_ADDRESS)):
                break
            connections.append(connection)
        log_event(f"one client holds {len(connections)} connections")
        if not open_websocket(site, OTHER_ADDRESS):
            faults.append(f"another client is refused beside {len(connections)} connections of one")
        for connection in connections:
            connection.close()
        time.sleep(4)
        share = measure_cpu_share(site, is_control)
        log_event(f"one client takes {share:.0%} of a core")
        if share > MAX_CPU_SHARE:
            faults.append(f"one client takes {share:.0%} of a core")
        return "; ".join(faults)


run_case(detect_fault)
