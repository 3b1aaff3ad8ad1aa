"""Runs inside the guest of test_capture.py, and prints what it observed as one line of JSON.

Three poles boot from their provisioned files. The camp captures what the other two exchange.
"""

import json
import random
import signal
import time
from pathlib import Path
from typing import Any

from programs import run_program
from retuning_scenario import boot_mesh_pole, wait_for_mesh
from wifi_scenario import RESULT_PREFIX, WifiProbe, run_on_node

# mesh0 gets the second address of its hwsim radio.
ADDRESSES = {"gate": "42:00:00:00:00:00", "barn": "42:00:00:00:01:00", "camp": "42:00:00:00:02:00"}
FRAME_COUNT = 20
BURST_COUNT, BURST_FRAME_COUNT = 15, 100
# Two header fields of 24 bytes that differ in their last byte.
SELECTED_FIELDS, OTHER_FIELDS = (f"fd035c14{'ab' * 19}{byte}" for byte in ("01", "02"))
# Longer than the device's polls of its interfaces, and than duplicate address detection.
POLL_SECONDS = 5
# With net_raw, these are the capabilities of ridgecastd's unit.
SETPRIV_PREFIX = "setpriv --bounding-set -all,+net_bind_service"


def format_largest_filter() -> str:
    """Returns a filter at both limits that selects the gate's frames with SELECTED_FIELDS."""
    generator = random.Random(0)
    senders = [generator.randbytes(6).hex(":") for _ in range(63)] + [ADDRESSES["gate"]]
    prefixes = [generator.randbytes(24).hex() for _ in range(127)] + [SELECTED_FIELDS]
    return " ".join(senders + prefixes)


def wait_for_meshes(channel: int, width: int) -> None:
    for label in ADDRESSES:
        wait_for_mesh(label, [channel, width, 2])
    time.sleep(POLL_SECONDS)


def observe_devices() -> dict[str, Any]:
    probes = {label: WifiProbe(label, "mesh0", f"{SETPRIV_PREFIX},+net_raw") for label in ADDRESSES}
    camp = probes["camp"]

    def transmit_frames(sender: str, addressee: str, count: int, fields: str) -> None:
        probes[sender].run_command(f"transmit {ADDRESSES[addressee]} {count} {fields}")
        time.sleep(0.2)

    def capture_exchanges(probe: WifiProbe = camp) -> Any:
        """Each pole sends to each other one, and the gate sends OTHER_FIELDS too."""
        time.sleep(POLL_SECONDS)
        for sender in ADDRESSES:
            for addressee in sorted(ADDRESSES.keys() - {sender}):
                transmit_frames(sender, addressee, FRAME_COUNT, SELECTED_FIELDS)
        transmit_frames("gate", "barn", FRAME_COUNT, OTHER_FIELDS)
        return probe.run_command("take_captures")

    observations = {"no_filter": capture_exchanges()}
    camp.run_command("capture")
    observations["open_filter"] = capture_exchanges()
    # The kernel charges the socket for both programs while it replaces one.
    camp.run_command(f"capture {format_largest_filter().replace(SELECTED_FIELDS, OTHER_FIELDS)}")
    camp.run_command(f"capture {format_largest_filter()}")
    observations["largest_filter"] = capture_exchanges()

    camp.process.send_signal(signal.SIGSTOP)
    for _ in range(BURST_COUNT):
        transmit_frames("gate", "barn", BURST_FRAME_COUNT, SELECTED_FIELDS)
    camp.process.send_signal(signal.SIGCONT)
    time.sleep(POLL_SECONDS)
    observations["paused"] = camp.run_command("take_captures")

    run_on_node("camp", "ip link set mesh0-monitor down")
    observations["down"] = capture_exchanges()
    run_on_node("camp", "ip link set mesh0-monitor up")
    observations["up"] = capture_exchanges()
    run_on_node("camp", "iw dev mesh0-monitor del")
    observations["deleted"] = capture_exchanges()

    # As a fleet release does. wifi.sh then creates both interfaces again.
    for label in ADDRESSES:
        settings = Path(label, "etc/ridgecast/radio.conf").read_text()
        Path(label, "var/lib/ridgecast").mkdir(exist_ok=True)
        Path(label, "var/lib/ridgecast/radio.conf").write_text(settings.replace("=36/80", "=40/20"))
    wait_for_meshes(40, 20)
    observations["retuned"] = capture_exchanges()

    assert camp.process.stdin
    camp.process.stdin.close()
    camp.process.wait()
    probes["camp"] = WifiProbe("camp", "mesh0", SETPRIV_PREFIX)
    probes["camp"].run_command("capture")
    observations["unprivileged"] = capture_exchanges(probes["camp"])
    return observations


def main() -> None:
    run_program("sysctl", "-p", "60-ridgecast.conf")
    for radio, label in enumerate(ADDRESSES):
        boot_mesh_pole(label, {"wlbackbone": radio})
    wait_for_meshes(36, 80)
    print(RESULT_PREFIX + json.dumps(observe_devices()))


if __name__ == "__main__":
    main()
