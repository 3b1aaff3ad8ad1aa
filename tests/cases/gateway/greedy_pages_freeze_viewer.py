#!/usr/bin/python3 -B
"""One client that seeks in a distant clip on 30 /channel sockets freezes its other viewer.
--control leaves that client out."""
from harness.case import run_case
from greedy_client_scenario import measure_playback


def detect_fault(checkout, is_control):
    frozen_s, _ = measure_playback(checkout, is_control, uses_channel=True)
    return frozen_s > 2 and f"the viewer was frozen for {frozen_s:.1f} s"


run_case(detect_fault)
