"""Runs inside the guest of test_roaming.py, and prints what a phone observed as one line of JSON.

Two poles boot from their provisioned files. This process is the phone, with wlan4.
"""

import hashlib
import http.client
import json
import re
import signal
import socket
import subprocess
import threading
import time
from itertools import cycle
from pathlib import Path
from typing import Any
from urllib.parse import urljoin, urlsplit

from programs import run_program, wait_until
from systemd_pole import boot_pole
from wifi_scenario import CLIP, RESULT_PREFIX, read_queue_parameters, run_on_node, start_queue_log

SSID = "Hartwell Ridge"
BSSIDS = {"gate": "02:52:43:01:00:01", "barn": "02:52:43:01:00:02"}
PLAYLIST_URL = f"http://ridgecast.internal/hls{CLIP}/index.m3u8"
PROBE_URLS = [
    "http://connectivitycheck.gstatic.com/generate_204",
    "http://captive.apple.com/hotspot-detect.html",
    "http://example.org/news",
]
LEASE_SCRIPT = """#!/bin/sh
echo "$1 $ip" >>leases
[ "$1" = bound ] || exit 0
ip address add "$ip/$subnet" dev "$interface"
ip route add default via "$router"
echo "nameserver $dns" >/etc/resolv.conf
"""
# As in the web player, a transfer that makes no progress for this long is retried.
STALL_TIMEOUT_S = 1


def request_url(
    url: str, connection: http.client.HTTPConnection | None = None
) -> tuple[int, bytes]:
    parts = urlsplit(url)
    connection = connection or http.client.HTTPConnection(parts.netloc, timeout=20)
    connection.request("GET", f"{parts.path}?{parts.query}")
    response = connection.getresponse()
    return response.status, response.read()


def list_segment_urls(playlist_url: str) -> list[str]:
    lines = re.findall(r"^[^#\s].*", request_url(playlist_url)[1].decode(), re.MULTILINE)
    urls = [urljoin(playlist_url, line) for line in lines]
    return list_segment_urls(urls[0]) if ".m3u8" in urls[0] else urls


def fetch_segments(urls: list[str], downloads: list[dict[str, Any]]) -> None:
    """Fetches the base layers in a loop, on one persistent connection at a time."""
    connection = http.client.HTTPConnection(urlsplit(urls[0]).netloc, timeout=STALL_TIMEOUT_S)
    for url in cycle(urls):
        status = 0
        while status != 200:
            try:
                status, body = request_url(urljoin(url, "?layers=1"), connection)
            except (OSError, http.client.HTTPException):
                connection.close()
                time.sleep(0.1)
        digest = hashlib.sha256(body).hexdigest()
        downloads.append({"time": time.monotonic(), "url": url, "digest": digest})
        time.sleep(0.25)


def run_supplicant_command(*arguments: str) -> str:
    return run_program("wpa_cli", "-i", "wlan4", *arguments).stdout


def wait_for_pole(label: str) -> None:
    wait_until(lambda: f"bssid={BSSIDS[label]}" in run_supplicant_command("status"), label)


def read_gateway_mac_address() -> str:
    return run_program("ip", "neighbour", "show", "10.0.0.1").stdout.split()[4]


def describe_radios(label: str) -> str:
    return run_on_node(
        label, "iw dev ap0 info; iw dev mesh0 info; iw dev mesh0 mesh_param dump; iw phy | grep RTS"
    )


def read_initial_windows() -> list[int]:
    """Returns the gate's congestion window for a connection on which it has sent no data."""

    def list_windows() -> list[int]:
        sockets = run_on_node("gate", f"ss -Htin state established dport = :{port}")
        return [int(window) for window in re.findall(r" cwnd:(\d+)", sockets)]

    with socket.create_connection((urlsplit(PLAYLIST_URL).netloc, 80), timeout=20) as connection:
        port = connection.getsockname()[1]
        return wait_until(list_windows, "the gate's socket")


def boot_site() -> None:
    for index, label in enumerate(BSSIDS):
        boot_pole(Path(label), {"wlbackbone": 2 * index, "wlaccess": 2 * index + 1})
    time.sleep(72)  # The radar check takes 60 s.


def join_network() -> subprocess.Popen[bytes]:
    """Associates with the gate and takes a lease. Returns the DHCP client."""
    Path("phone.conf").write_text(
        "ctrl_interface=/run/wpa_supplicant\np2p_disabled=1\n"
        f'network={{\nssid="{SSID}"\nkey_mgmt=NONE\nbssid={BSSIDS["gate"]}\n}}\n'
    )
    run_program("wpa_supplicant", "-B", "-i", "wlan4", "-c", "phone.conf")
    wait_for_pole("gate")
    run_supplicant_command("bssid", "0", "00:00:00:00:00:00")
    script_path = Path("lease.sh").absolute()
    script_path.write_text(LEASE_SCRIPT)
    script_path.chmod(0o755)
    client = subprocess.Popen(["/busybox", "udhcpc", "-f", "-i", "wlan4", "-s", str(script_path)])
    wait_until(Path("/etc/resolv.conf").exists, "a DHCP lease")
    return client


def main() -> None:
    start_queue_log()
    boot_site()
    observations: dict[str, Any] = {label: describe_radios(label) for label in BSSIDS}
    dhcp_client = join_network()
    observations["pole_queues"] = read_queue_parameters(1)
    observations["phone_queues"] = read_queue_parameters(4)
    responses = map(request_url, PROBE_URLS)
    observations["probes"] = [[status, body.decode()] for status, body in responses]
    wait_until(lambda: request_url(PLAYLIST_URL)[0] == 200, "the playlist")
    observations["initial_windows"] = read_initial_windows()

    downloads = observations["downloads"] = []
    arguments = [list_segment_urls(PLAYLIST_URL), downloads]
    threading.Thread(target=fetch_segments, args=arguments, daemon=True).start()
    wait_until(lambda: downloads, "the first segment")
    observations["gateway_mac_addresses"] = [read_gateway_mac_address()]
    for label in ("barn", "gate", "barn"):
        run_supplicant_command("roam", BSSIDS[label])
        wait_for_pole(label)
        time.sleep(2)
        dhcp_client.send_signal(signal.SIGUSR1)  # Renews the lease.
        time.sleep(2)
        observations["gateway_mac_addresses"].append(read_gateway_mac_address())
    observations["end_time"] = time.monotonic()
    observations["leases"] = [line.split() for line in Path("leases").read_text().splitlines()]
    print(RESULT_PREFIX + json.dumps(observations))


if __name__ == "__main__":
    main()
