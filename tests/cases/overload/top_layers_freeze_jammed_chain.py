#!/usr/bin/python3 -B
"""With four layers, a jam freezes viewers of a chain that carries their base layers without a
stall (K43).
--control publishes only the base layer, with the same jam.
"""

from harness.case import run_case
from harness.emulation import run_emulation

SCENARIO = """
duration_s=80
relays={positions=[[0, 0], [70, 0], [140, 0], [210, 0], [280, 0], [350, 0]]}
cameras=[{name="/site/live/0",position=[-30,0]},{name="/site/live/1",position=[-30,5]}]
audience=[{name="crowd",count=32,client="browser",area={center=[350,0],radius_m=15},watch=["/site/live/*"],start_s=[10,16]}]
radio={backbone={unicast_mbps=24,broadcast_mbps=24,aggregation_frames=16}}
faults=[{at_s=35,action="jam",rate=0.85,target={poles=["pole-0"]}}]
"""


def detect_fault(checkout, is_control):
    summary = run_emulation(checkout, SCENARIO, "--layers", "1" if is_control else "4")
    # The mean stall ratio was 0 to 0.09 with one layer, and 0.28 to 0.52 with four.
    return summary["stall_ratio"]["mean"] >= 0.18


run_case(detect_fault)
