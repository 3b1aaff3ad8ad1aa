#!/usr/bin/python3 -B
"""`check` exits 0, with `valid` true, for a history whose event file is truncated or missing.

--control leaves the history intact.
"""

import subprocess

from harness.case import require_condition, run_case
from harness.emulation import read_summary, start_emulation

SCENARIO = """
duration_s = 25
relays = { positions = [[0, 0], [50, 0], [100, 0]] }
cameras = [{ name = "/site/live/0", position = [0, 20] }]
audience = [{ name = "crowd", count = 4, watch = ["/site/live/0"], start_s = [10, 12] }]
"""


def detect_fault(checkout, is_control):
    with start_emulation(checkout, SCENARIO, "--skip-audit") as (process, output_directory):
        run_status = process.wait(timeout=100)
        # A busy host makes a run invalid, which has its own status.
        expected_status = 0 if read_summary(output_directory)["valid"] else 1
        require_condition(run_status == expected_status, "a run with no violation")

        def run_check():
            return subprocess.run(
                [f"{checkout}/build/bin/ridgecast", "check", output_directory],
                stdout=subprocess.DEVNULL,
            ).returncode

        if is_control:
            return run_check() != run_status
        events_path, exit_statuses = output_directory / "history" / "events.jsonl", {}
        events_path.write_text("".join(events_path.read_text().splitlines(keepends=True)[:4]))
        exit_statuses["first 4 lines"] = run_check()
        events_path.write_text("")
        exit_statuses["empty"] = run_check()
        events_path.unlink()
        exit_statuses["missing"] = run_check()
        print(exit_statuses)
        return not all(status == 2 for status in exit_statuses.values())


run_case(detect_fault)
