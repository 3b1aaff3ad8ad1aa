#!/usr/bin/python3 -B
"""One client that downloads a distant clip on 30 connections freezes its other viewer at a relay.
--control leaves that client out."""
from gateway_harness import run_script
from greedy_client_scenario import measure_playback


def run_scenario(checkout, is_control):
    frozen_s, _ = measure_playback(checkout, is_control)
    return frozen_s > 2 and f"the viewer was frozen for {frozen_s:.1f} s"


run_script(run_scenario)
