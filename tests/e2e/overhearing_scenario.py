"""Runs inside the guest of test_overhearing.py, and prints what it observed as one line of JSON.

A camera and three poles boot from their provisioned files, and a viewer watches at each pole.
"""

import json
import subprocess
import time
from pathlib import Path
from typing import Any

from programs import BIN, run_ridgecast, run_ridgecast_json
from retuning_scenario import boot_mesh_pole, wait_for_mesh
from wifi_scenario import RESULT_PREFIX, run_on_node

CAMERA, POLES = "stage", ["gate", "barn", "camp"]
FEED = "/hartwell/live/main"
PHASE_SEGMENT_COUNT = 5


def get_socket_path(label: str) -> str:
    return f"{label}/run/ridgecast/control.sock"


def start_feed_probe(command: str, label: str) -> None:
    with Path(f"{label}.segments").open("w") as output:
        arguments = [command, get_socket_path(label), FEED]
        subprocess.Popen([str(BIN.parent / "test-bin/feed_probe"), *arguments], stdout=output)


def read_segments(label: str) -> list[list[int]]:
    """Returns the number and the size of each segment that the viewer at `label` has verified."""
    lines = Path(f"{label}.segments").read_text().splitlines()
    return [list(map(int, line.split())) for line in lines]


def read_received_bytes(label: str) -> int:
    """Returns the bytes of the unicasts that were addressed to the pole, and of broadcasts."""
    return int(run_on_node(label, "grep mesh0: /proc/net/dev").split()[1])


def observe_phase() -> dict[str, Any]:
    """Waits until each viewer has PHASE_SEGMENT_COUNT more segments, and describes each pole."""
    start_counts = {label: len(read_segments(label)) for label in POLES}
    start_bytes = {label: read_received_bytes(label) for label in POLES}
    while any(
        len(read_segments(label)) < count + PHASE_SEGMENT_COUNT
        for label, count in start_counts.items()
    ):
        time.sleep(1)
    poles: dict[str, Any] = {
        label: {
            "video_bytes": sum(size for _, size in read_segments(label)[start_counts[label] :]),
            "received_bytes": read_received_bytes(label) - start_bytes[label],
        }
        for label in POLES
    }
    for label, pole in poles.items():
        status = run_ridgecast_json("status", "--socket", get_socket_path(label))
        pole.update(capture_rate=status["faces"][0]["capture_rate"], drops=status["drops"])
    return poles


def main() -> None:
    for radio, label in enumerate([CAMERA, *POLES]):
        boot_mesh_pole(label, {"wlbackbone": radio})
    for label in POLES:
        wait_for_mesh(label, [36, 80, 3])
    while not all(Path(get_socket_path(label)).exists() for label in [CAMERA, *POLES]):
        time.sleep(1)
    start_feed_probe("publish", CAMERA)
    for label in POLES:
        while FEED not in run_ridgecast("ls", "--socket", get_socket_path(label)).stdout:
            time.sleep(3)
        start_feed_probe("watch", label)
    observe_phase()  # The poles find out that they can capture.
    observations: dict[str, Any] = {"capturing": observe_phase()}
    label = max(POLES, key=lambda label: float(observations["capturing"][label]["capture_rate"]))
    observations["status"] = run_ridgecast("status", "--socket", get_socket_path(label)).stdout

    for label in POLES:
        run_on_node(label, "iw dev mesh0-monitor del")
    observe_phase()
    observations["without_monitors"] = observe_phase()
    observations["segments"] = {label: read_segments(label) for label in POLES}
    print(RESULT_PREFIX + json.dumps(observations))


if __name__ == "__main__":
    main()
