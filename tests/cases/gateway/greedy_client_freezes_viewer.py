#!/usr/bin/python3 -B
"""One client that downloads a distant clip on 30 connections freezes its other viewer at a relay.
--control leaves that client out."""
from harness.case import run_case
from greedy_client_scenario import measure_playback


def detect_fault(checkout, is_control):
    frozen_s, _ = measure_playback(checkout, is_control)
    return frozen_s > 2 and f"the viewer was frozen for {frozen_s:.1f} s"


run_case(detect_fault)
