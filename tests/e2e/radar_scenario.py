"""Runs inside the guest of test_radar.py, and prints what was on the air as one line of JSON.

Two poles share a backbone channel. Two more have only an access radio, on a weather radar channel
and at 2.4 GHz. There is no phone, whose association would reset the shared kernel's radar states.
"""

import json
import time
from pathlib import Path
from typing import Any

from air_capture import AirCapture
from systemd_pole import boot_pole
from wifi_scenario import RESULT_PREFIX, WifiProbe, run_on_node

RADIOS = {
    "gate": {"wlbackbone": 0, "wlaccess": 1},
    "barn": {"wlbackbone": 2, "wlaccess": 3},
    "mast": {"wlaccess": 4},
    "shed": {"wlaccess": 5},
}


def simulate_radar(radio: int) -> None:
    Path(f"/sys/kernel/debug/ieee80211/phy{radio}/hwsim/dfs_simulate_radar").write_text("1")


def main() -> None:
    capture = AirCapture()
    for label, radios in RADIOS.items():
        boot_pole(Path(label), radios)
    run_on_node("mast", "stdbuf -oL iw event >mast-events 2>&1 &")
    time.sleep(70)  # The radar check takes 60 s.
    observations: dict[str, Any] = {"before": capture.take_frames()}

    # The gate would cancel its own announcement before the barn heard it.
    run_on_node(
        "gate",
        """pid=$(pgrep --ns $$ --nslist net -x ridgecast-pole)
        kill -STOP $pid
        iw dev mesh0 switch freq 5180 80MHz beacons 10
        sleep 1.5
        kill -CONT $pid""",
    )
    time.sleep(8)
    observations["barn_log"] = Path("barn/var/log/units").read_text()
    observations["after_switch"] = capture.take_frames()
    observations["peers_after_switch"] = run_on_node("barn", "iw dev mesh0 station dump")

    probe = WifiProbe("gate", "ap0")
    observations["radar_time"] = time.monotonic()
    for radio in RADIOS["gate"].values():
        simulate_radar(radio)
    time.sleep(12)  # The backbone radios scan, and try their channel again.
    observations["access_frequency"] = probe.wait_for_value("frequency")
    time.sleep(1)
    observations["after_radar"] = capture.take_frames()
    observations["mast_events"] = Path("mast-events").read_text()
    print(RESULT_PREFIX + json.dumps(observations))


if __name__ == "__main__":
    main()
