"""Runs inside the guest of test_night_radios.py, and prints what it observed as one line of JSON.

The barn has a battery, and the gate has mains power.
"""

import json
import time
from pathlib import Path
from typing import Any

from air_capture import AirCapture
from programs import run_ridgecast_json
from retuning_scenario import boot_mesh_pole, wait_for_mesh
from wifi_scenario import RESULT_PREFIX, run_on_node

RADIOS = {"gate": {"wlbackbone": 0}, "barn": {"wlbackbone": 1, "wlaccess": 2}}
SLEEP_PATH = Path("barn/run/ridgecast/radios-off")
TURN_SECONDS = 90


def run_command(*arguments: object) -> Any:
    return run_ridgecast_json(*arguments, "--socket", "gate/run/ridgecast/control.sock")


def wait_for_sleep(is_asleep: bool) -> None:
    deadline = time.monotonic() + TURN_SECONDS
    while SLEEP_PATH.exists() != is_asleep:
        assert time.monotonic() < deadline, f"is_asleep has not become {is_asleep}"
        time.sleep(1)


def observe_site(capture: AirCapture, expected_route_count: int = 1) -> dict[str, Any]:
    """A gate with no peer leaves its channel for scans, which can delay the route."""
    for _ in range(15):
        if len(run_command("status")["routes"]) == expected_route_count:
            break
        time.sleep(2)
    capture.take_frames()
    time.sleep(2)
    return {
        "frequencies": sorted({frame["frequency"] for frame in capture.take_frames()}),
        "interfaces": run_on_node("barn", "ip -brief link show up"),
        "route_count": len(run_command("status")["routes"]),
    }


def main() -> None:
    capture = AirCapture()
    for label, radios in RADIOS.items():
        boot_mesh_pole(label, radios)
    wait_for_mesh("gate", [36, 80, 1])
    time.sleep(10)
    observations = {"before": observe_site(capture)}
    end_time = time.strftime("%H:%M", time.gmtime(time.time() + 3600))
    options = f"--from now --until {end_time} --time-zone UTC --range 60"
    run_command("night", "set", *options.split(), "--turn-minutes", TURN_SECONDS / 60)
    wait_for_sleep(True)
    time.sleep(10)
    observations["asleep"] = observe_site(capture, expected_route_count=0)
    wait_for_sleep(False)
    time.sleep(5)
    observations["awake"] = observe_site(capture)

    wait_for_sleep(True)
    time.sleep(10)
    run_on_node("barn", "kill -KILL $(pgrep --ns $$ --nslist net -x ridgecastd)")
    time.sleep(10)
    observations["restarted"] = observe_site(capture)
    print(RESULT_PREFIX + json.dumps(observations))


if __name__ == "__main__":
    main()
