#!/usr/bin/python3 -B
"""`emulate` reports a valid run with only good sessions although half of the phones' daemons hang.

--control stops no daemon.
"""

import json
import os
import signal
import time

from harness.case import require_condition, run_case, wait_until
from harness.emulation import read_summary, start_emulation

VIEWER_COUNT = 8
SCENARIO = f"""
duration_s = 40
relays = {{ positions = [[0, 0], [50, 0], [100, 0]] }}
cameras = [{{ name = "/site/live/0", position = [0, 20] }}]
[[audience]]
name = "crowd"
count = {VIEWER_COUNT}
client = "node"
watch = ["/site/live/0"]
start_s = [14, 16]
"""


def detect_fault(checkout, is_control):
    with start_emulation(checkout, SCENARIO) as (process, output_directory):
        events_path = output_directory / "history" / "events.jsonl"
        require_condition(
            wait_until(
                lambda: events_path.exists() and "segment_published" in events_path.read_text(), 30
            ),
            "a published segment",
        )
        time.sleep(2)
        phones = [
            node
            for node in json.loads((output_directory / "nodes.json").read_text())
            if node["role"] == "phone"
        ]
        for phone in [] if is_control else phones[: VIEWER_COUNT // 2]:
            with open(f"{phone['directory']}/ridgecastd.pid") as file:
                os.kill(int(file.read()), signal.SIGSTOP)
        exit_status = process.wait(timeout=200)
        print(f"exit status {exit_status}")
        if exit_status != 0:
            require_condition(not is_control, "exit status 0 with no stopped daemon")
            return False
        summary = read_summary(output_directory)
        session_count = len((output_directory / "sessions.csv").read_text().splitlines()) - 1
        print(f"{session_count} sessions for {VIEWER_COUNT} viewers")
        return session_count != VIEWER_COUNT and summary["good_session_ratio"] > 0.5


run_case(detect_fault)
