#!/usr/bin/python3 -B
"""One client that downloads a distant clip on 30 connections lowers its other viewer's picture.
--control leaves that client out."""
from harness.case import run_case
from greedy_client_scenario import measure_playback


def detect_fault(checkout, is_control):
    layer_counts = measure_playback(checkout, is_control)[1][-8:]
    is_lowered = layer_counts.count(1) > len(layer_counts) / 2
    return is_lowered and f"the viewer's last segments had {layer_counts} layers"


run_case(detect_fault)
