"""Runs inside the guest of test_fleet_wifi.py, and prints what it observed as one line of JSON.

Two poles get the plan in poles/ from `ridgecast fleet`. The third is off until they have switched.
"""

import json
import time
from pathlib import Path
from typing import Any

from programs import run_ridgecast_json, wait_until
from retuning_scenario import boot_mesh_pole, describe_mesh, wait_for_mesh
from wifi_scenario import RESULT_PREFIX, run_on_node

RADIOS = {
    "gate": {"wlbackbone": 0, "wlaccess": 1},
    "barn": {"wlbackbone": 2},
    "camp": {"wlbackbone": 3},
}
# Loading the command takes the emulator seconds, so it must not be polled in a tight loop.
COMMAND_INTERVAL_SECONDS = 3
REJOIN_TIMEOUT_SECONDS = 30


def run_command(*arguments: object, expected_status: int | None = 0) -> Any:
    time.sleep(COMMAND_INTERVAL_SECONDS)
    options = ["--socket", "gate/run/ridgecast/control.sock"]
    return run_ridgecast_json(*arguments, *options, expected_status=expected_status)


def describe_site(fleet_result: Any) -> dict[str, Any]:
    return {
        "states": {pole["label"]: pole["state"] for pole in fleet_result["poles"]},
        "meshes": [describe_mesh(pole["label"]) for pole in fleet_result["poles"]],
        "access_radio": run_on_node("gate", "iw ap0 info"),
    }


def count_routes() -> int:
    return len(run_command("status", expected_status=None).get("routes", []))


def main() -> None:
    for label in ("gate", "barn"):
        boot_mesh_pole(label, RADIOS[label])
    wait_for_mesh("gate", [36, 80, 1])
    wait_until(count_routes, "the route to barn")
    result = run_command("fleet", "send", "--wifi", "poles")
    observations: dict[str, Any] = {"staged": describe_site(result)}

    # Alone on the new channel, barn reaches this timeout before it searches for the mesh.
    switch = ["fleet", "switch", "--trial-pole", "barn"]
    result = run_command(*switch, "--rejoin-timeout", 16, expected_status=1)
    observations["failed_trial"] = describe_site(result)
    observations["failed_trial_log"] = Path("barn/var/log/units").read_text()

    result = run_command(*switch, "gate", "--rejoin-timeout", REJOIN_TIMEOUT_SECONDS)
    observations["switched"] = describe_site(result)

    boot_mesh_pole("camp", RADIOS["camp"])
    wait_for_mesh("camp", [40, 20, 2])
    time.sleep(REJOIN_TIMEOUT_SECONDS)

    def get_converged_status() -> Any:
        status = run_command("fleet", "status")
        return [pole["state"] for pole in status["poles"]] == ["current"] * 3 and status

    status = wait_until(get_converged_status, "camp to run the release", timeout=120)
    observations["converged"] = describe_site(status)
    observations["camp_settings"] = Path("camp/var/lib/ridgecast/radio.conf").read_text()
    print(RESULT_PREFIX + json.dumps(observations))


if __name__ == "__main__":
    main()
