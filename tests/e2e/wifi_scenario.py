"""Runs inside the guest of test_wifi.py, and prints what it observed as one line of JSON.

A custodian and a pole share an 802.11s mesh. The pole runs hostapd, and a phone associates with it.
A second access point has the same SSID.
"""

import json
import re
import socket
import struct
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

from air_capture import open_monitor_socket
from programs import (
    BIN,
    list_layer_digests,
    run_program,
    run_ridgecast,
    run_ridgecast_json,
    wait_until,
)

CLIP = "/hartwell/replay/goal"
CUSTODIAN, POLE, PHONE, OTHER_POLE = "pole-1", "pole-4", "phone-5", "other"
POLE_BSSID, OTHER_BSSID = "02:00:00:00:02:00", "02:00:00:00:04:00"
CUSTODIAN_ADDRESS = "02:00:00:00:00:00"
PHONE_ADDRESS = "02:00:00:00:03:00"
MESH_PORT = 56363
RESULT_PREFIX = "observations: "


def run_on_node(node: str, command: str) -> str:
    return run_program("nsenter", f"--net=/run/netns/{node}", "sh", "-ec", command).stdout


def start_queue_log() -> None:
    """Makes hwsim log the contention parameters that Linux gives each queue."""
    Path("/sys/kernel/debug/dynamic_debug/control").write_text("func mac80211_hwsim_conf_tx +p")


def read_queue_parameters(radio: int) -> list[list[int]]:
    """Returns AIFSN, CWmin, CWmax and the TXOP limit for video, best effort and background."""
    pattern = rf"phy{radio}: .*queue=(\d) txop=(\d+) cw_min=(\d+) cw_max=(\d+) aifs=(\d+)"
    entries = [list(map(int, entry)) for entry in re.findall(pattern, run_program("dmesg").stdout)]
    latest = {queue: [aifs, *windows, txop] for queue, txop, *windows, aifs in entries}
    return [latest[queue] for queue in (1, 2, 3)]


class WifiProbe:
    """Runs tests/wifi_probe on an interface of `node`."""

    def __init__(self, node: str, interface: str, command_prefix: str = "") -> None:
        program = BIN.parent / "test-bin/wifi_probe"
        # A pole under systemd has its own /run, which holds hostapd's socket.
        run_path = Path(node, "run").absolute()
        script = f"""[ ! -d "{run_path}" ] || mount --bind "{run_path}" /run
            exec {command_prefix} "$0" "$1"
            """
        self.process = subprocess.Popen(
            ["nsenter", f"--net=/run/netns/{node}", "unshare", "--mount"]
            + ["sh", "-c", script, str(program), interface],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        if not interface.startswith("mesh"):
            self.wait_for_value("bssid")

    def wait_for_value(self, key: str) -> object:
        """Returns that member of the device's state once it is neither zero nor empty."""

        def read_value() -> object:
            return self.run_command("status")[key]

        return wait_until(read_value, f"the device's {key}", timeout=120)

    def run_command(self, command: str) -> Any:
        """Returns the device's state after `command`."""
        assert self.process.stdin and self.process.stdout
        print(command, file=self.process.stdin, flush=True)
        return json.loads(next(line for line in self.process.stdout if line.startswith("{")))


def get_status(node: str) -> Any:
    return run_ridgecast_json("status", "--socket", f"{node}/control.sock")


def wait_for_power_save(is_expected: bool) -> Any:
    """Returns the pole's access face once it reports power save as `is_expected`."""
    for _ in range(15):
        time.sleep(4)
        face = get_status(POLE)["faces"][1]
        if bool(face["dtim_period"]) == is_expected:
            break
    return face


def capture_frames(observations: dict[str, Any]) -> None:
    """Records the pole's DTIM beacons, and its and the custodian's user priorities on the air."""
    so_timestamp = 29
    monitor = open_monitor_socket()
    monitor.setsockopt(socket.SOL_SOCKET, so_timestamp, 1)
    port_bytes = MESH_PORT.to_bytes(2, "big")
    while True:
        packet, [(_, _, timestamp)], _, _ = monitor.recvmsg(300, 64)
        frame = packet[int.from_bytes(packet[2:4], "little") :]
        transmitter = frame[10:16].hex(":")
        # A mesh frame has a fourth address before its QoS field, and a mesh header after it.
        if transmitter == CUSTODIAN_ADDRESS and frame[0] == 0x88 and frame[88:90] == port_bytes:
            observations["backbone_priorities"].append(frame[30] & 7)
        if transmitter != POLE_BSSID:
            continue
        # The TIM element of a beacon, with a DTIM count of 0 and a period of 2.
        if frame[0] == 0x80 and bytes([5, 4, 0, 2]) in frame[36:]:
            seconds, microseconds = struct.unpack("ll", timestamp)
            observations["beacon_times"].append(seconds + microseconds / 1e6)
        elif frame[0] == 0x88 and frame[:-1].endswith(b"category "):
            observations["user_priorities"][frame[-1:].decode()] = frame[24] & 7
        elif frame[0] == 0x88 and frame[76:78] == port_bytes:
            observations["access_priorities"].append(frame[24] & 7)


def join_mesh(node: str, radio: int) -> None:
    run_on_node(
        node,
        f"""iw dev wlan{radio} set type mp
        iw phy#{radio} set rts 500
        ip link set wlan{radio} name mesh0 up
        iw dev mesh0 mesh join hartwell freq 2412 HT20 mesh_fwding=0 mesh_ttl=1 mesh_nolearn=1""",
    )


def start_access_point(node: str, radio: int, channel: int) -> None:
    settings = f"""interface=wlan{radio} channel={channel} ssid=hartwell hw_mode=g ieee80211n=1
        wmm_enabled=1 dtim_period=2 bss_transition=1 ctrl_interface=/run/hostapd"""
    Path(f"{node}.conf").write_text("\n".join(settings.split()))
    run_on_node(node, f"hostapd -B {node}.conf")


def start_network() -> None:
    for node, radios in {CUSTODIAN: [0], POLE: [1, 2], PHONE: [3], OTHER_POLE: [4]}.items():
        run_program("ip", "netns", "add", node)
        for radio in radios:
            run_program("iw", "phy", f"phy{radio}", "set", "netns", "name", node)
    join_mesh(CUSTODIAN, 0)
    join_mesh(POLE, 1)
    start_access_point(POLE, 2, channel=6)
    Path("phone.conf").write_text('p2p_disabled=1\nnetwork={\nssid="hartwell"\nkey_mgmt=NONE\n}\n')
    run_on_node(PHONE, "iw dev wlan3 set power_save off; wpa_supplicant -B -i wlan3 -c phone.conf")
    wait_for_association(POLE_BSSID)
    start_access_point(OTHER_POLE, 4, channel=11)
    for node in (CUSTODIAN, POLE, PHONE):
        command = [str(BIN / "ridgecastd"), "--config", f"{node}/ridgecastd.toml"]
        subprocess.Popen(["nsenter", f"--net=/run/netns/{node}", *command])


def wait_for_association(bssid: str) -> None:
    wait_until(lambda: bssid in run_on_node(PHONE, "iw dev wlan3 link"), f"association to {bssid}")


def main() -> None:
    observations: dict[str, Any] = {
        "beacon_times": [],
        "user_priorities": {},
        "access_priorities": [],
        "backbone_priorities": [],
    }
    observations["clock_offset"] = time.time() - time.monotonic()
    start_network()
    time.sleep(4)
    observations["awake_face"] = get_status(POLE)["faces"][1]

    run_on_node(PHONE, "iw dev wlan3 set power_save on")
    threading.Thread(target=capture_frames, args=[observations], daemon=True).start()
    wait_for_power_save(True)
    run_ridgecast("get", CLIP, "--raw", "layers", "--socket", f"{PHONE}/control.sock")
    observations["digests"] = list_layer_digests(Path("layers"))
    observations["sleeping_face"] = wait_for_power_save(True)
    run_on_node(PHONE, "iw dev wlan3 set power_save off")
    observations["woken_face"] = wait_for_power_save(False)
    observations |= {node: get_status(node) for node in (CUSTODIAN, POLE, PHONE)}

    probe = WifiProbe(POLE, "wlan2")
    probe.run_command(f"send {PHONE_ADDRESS}")
    probe.run_command(f"move {PHONE_ADDRESS} {OTHER_BSSID} 2462")
    wait_for_association(OTHER_BSSID)
    observations["moved_phone"] = get_status(PHONE)
    print(RESULT_PREFIX + json.dumps(observations))


if __name__ == "__main__":
    main()
