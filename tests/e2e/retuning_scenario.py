"""Runs inside the guest of test_retuning.py, and prints what it observed as one line of JSON.

Three poles have a new backbone channel and width. Two were off at the time, and boot with the old
ones. While they search, a phone is moved and disassociated at two of the others.
"""

import contextlib
import json
import os
import re
import socket
import subprocess
import time
from pathlib import Path
from typing import Any

from air_capture import open_monitor_socket
from programs import run_program, wait_until
from roaming_scenario import BSSIDS, SSID, run_supplicant_command, wait_for_pole
from systemd_pole import boot_pole
from wifi_scenario import (
    RESULT_PREFIX,
    WifiProbe,
    read_queue_parameters,
    run_on_node,
    start_queue_log,
)

RADIOS = {
    "gate": {"wlbackbone": 0, "wlsecond": 1, "wlaccess": 2},
    "barn": {"wlbackbone": 3, "wlsecond": 5, "wlaccess": 6},
    "camp": {"wlbackbone": 7},
    "dome": {"wlbackbone": 8},
    "lake": {"wlbackbone": 9},
}
OLD_POLES = ["dome", "lake"]
PASSWORD = 'a "secret" $(id)'
PHONE_ADDRESS = "02:00:00:00:04:00"
# Two antennas of 3 dBi, 50 m apart. hwsim adds the sender's power to this.
LINK_GAIN_DB = -75


def boot_mesh_pole(label: str, radios: dict[str, int]) -> None:
    debug_directory = Path(f"/sys/kernel/debug/ieee80211/phy{radios['wlbackbone']}/hwsim")
    (debug_directory / "rx_rssi").write_text(str(LINK_GAIN_DB % 2**64))  # Unsigned.
    boot_pole(Path(label), radios)


def describe_mesh(label: str, interface: str = "mesh0") -> list[Any]:
    """Returns the channel, its width and the number of peers."""
    text = run_on_node(label, f"(iw {interface} info; iw {interface} station dump) || true")
    channels = re.findall(r"channel (\d+) .*width: (\d+)", text)
    return [*map(int, channels[0]), text.count("ESTAB")] if channels else []


def wait_for_mesh(label: str, expected_mesh: list[int]) -> float:
    """Returns the seconds that it took."""
    start_time = time.monotonic()
    while describe_mesh(label) != expected_mesh:
        assert time.monotonic() - start_time < 240, f"{label} is on {describe_mesh(label)}"
        time.sleep(4)
    return time.monotonic() - start_time


def start_phone() -> None:
    Path("phone.conf").write_text(
        "ctrl_interface=/run/wpa_supplicant\np2p_disabled=1\n"
        f'network={{\nssid="{SSID}"\npsk="{PASSWORD}"\nbssid={BSSIDS["gate"]}\n}}\n'
    )
    run_program("wpa_supplicant", "-B", "-i", "wlan4", "-c", "phone.conf", "-f", "phone.log")
    wait_for_pole("gate")
    run_supplicant_command("bssid", "0", "00:00:00:00:00:00")


def list_probe_responders() -> list[str]:
    """Scans with wlan10, and returns the BSSIDs that answer."""
    probe_response, address = 0x50, bytes([2, 0, 0, 0, 10, 0])
    responders = set()
    with open_monitor_socket() as monitor, contextlib.suppress(BlockingIOError):
        run_program("sh", "-ec", "ip link set wlan10 up; iw wlan10 scan; ip link set wlan10 down")
        while packet := monitor.recv(64, socket.MSG_DONTWAIT):
            frame = packet[int.from_bytes(packet[2:4], "little") :]
            if frame[0] == probe_response and frame[4:10] == address:
                responders.add(frame[10:16].hex(":"))
    run_program("ip", "link", "set", "hwsim0", "down")
    return sorted(responders)


def observe_stations() -> dict[str, Any]:
    barn = WifiProbe("barn", "ap0")
    start_phone()
    gate = WifiProbe("gate", "ap0")
    gate.wait_for_value("station_count")
    observations: dict[str, Any] = {"beacon": run_program("iw", "wlan4", "scan", "dump").stdout}
    observations["phone"] = run_supplicant_command("status")
    observations["probe_responders"] = list_probe_responders()
    observations["pole_queues"] = read_queue_parameters(RADIOS["gate"]["wlaccess"])
    observations["phone_queues"] = read_queue_parameters(4)

    frequency = barn.run_command("status")["frequency"]
    candidates = f"02:52:43:01:00:08 5220 {BSSIDS['barn']} {frequency} 02:52:43:01:00:09 5220"
    start_time = time.monotonic()
    gate.run_command(f"move {PHONE_ADDRESS} {candidates}")
    wait_for_pole("barn")
    observations["move_seconds"] = time.monotonic() - start_time
    barn.wait_for_value("station_count")
    observations["moved_barn"] = barn.run_command("status")

    # The phone could otherwise return to the barn at once.
    run_supplicant_command("bssid", "0", BSSIDS["gate"])
    barn.run_command(f"disassociate {PHONE_ADDRESS}")
    wait_for_pole("gate")
    wait_until(lambda: "COMPLETED" in run_supplicant_command("status"), "the handshake")
    observations["emptied_barn"] = barn.run_command("status")
    run_supplicant_command("neighbor_rep_request")
    wait_until(lambda: "REP-RECEIVED" in Path("phone.log").read_text(), "the neighbour report")
    observations["gate"] = gate.run_command("status")
    observations["phone_log"] = Path("phone.log").read_text()
    return observations


def run_with_lesser_radio(capability: str) -> str:
    """Returns the errors of wifi.sh on a radar channel, with an iw that hides `capability`."""
    Path("iw").write_text(f'#!/bin/sh\n/usr/sbin/iw "$@" | grep -v "{capability}" || true\n')
    Path("iw").chmod(0o755)
    Path("/etc/ridgecast").mkdir(exist_ok=True)
    Path("/etc/ridgecast/radio.conf").write_text("mesh0_channel=52/20\nmesh0_radar_check_minutes=1")
    script = Path("camp/etc/ridgecast/wifi.sh").read_text().replace("wlbackbone", "wlan4")
    with Path("errors").open("w") as errors:
        environment = {"PATH": f"{Path.cwd()}:{os.environ['PATH']}"}
        subprocess.run(
            ["sh", "-c", script, "wifi.sh", "run_backbone", "mesh0"], stderr=errors, env=environment
        )
    return Path("errors").read_text()


def main() -> None:
    start_time = time.monotonic()
    start_queue_log()
    for label, radios in RADIOS.items():
        boot_mesh_pole(label, radios)
    wait_for_mesh("lake", [36, 80, 1])
    observations = observe_stations()
    observations["second_mesh"] = describe_mesh("gate", "mesh1")
    observations["errors"] = [
        run_with_lesser_radio(name) for name in ("mesh point", "radar", "5260")
    ]

    # As a release that rolls back to an earlier plan does.
    settings = Path("camp/etc/ridgecast/radio.conf").read_text()
    Path("camp/var/lib/ridgecast").mkdir(exist_ok=True)
    Path("camp/var/lib/ridgecast/radio.conf").write_text(
        settings.replace("channel=40/20", "channel=157/40")
    )
    wait_for_mesh("camp", [157, 40, 0])
    observations["lone_seconds"] = wait_for_mesh("camp", [40, 20, 2])
    wait_for_mesh("lake", [40, 20, 4])
    observations["island_seconds"] = time.monotonic() - start_time
    print(RESULT_PREFIX + json.dumps(observations))


if __name__ == "__main__":
    main()
