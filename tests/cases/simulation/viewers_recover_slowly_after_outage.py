#!/usr/bin/python3 -B
"""Fewer than 99% of a full festival's viewers play 10 s after a restart, a jam or a partition.

It runs bench/recovery.py on festival-full.toml, which takes about 20 CPU-minutes.
--control runs festival-1000.toml.
"""
from harness.case import run_case
from harness.simulation import MIN_GOOD_SESSION_RATIO, Simulator


def detect_fault(checkout, is_control):
    simulator = Simulator(checkout)
    scenario = simulator.checkout / f"scenarios/festival-{'1000' if is_control else 'full'}.toml"
    table = simulator.run_tool("recovery", scenario, "--seed", 813)
    header, _, *rows = ([cell.strip() for cell in row.split("|")] for row in table.splitlines())
    column_index = header.index("playing at 10 s")
    return min(float(row[column_index]) for row in rows) < MIN_GOOD_SESSION_RATIO


run_case(detect_fault)
