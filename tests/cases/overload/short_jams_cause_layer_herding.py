#!/usr/bin/python3 -B
"""Jams of 1 s make the viewers behind one pole drop and regain layers together (K46).

--control leaves out the jams.
"""

from harness.case import run_case
from harness.emulation import run_emulation

SCENARIO = """
duration_s=80
relays={positions=[[0, 0], [70, 0], [140, 0], [210, 0], [280, 0]]}
cameras=[{name="/site/live/0",position=[-30,0]},{name="/site/live/1",position=[-30,5]},{name="/site/live/2",position=[-30,10]},{name="/site/live/3",position=[-30,15]},{name="/site/live/4",position=[-30,20]}]
audience=[{name="crowd",count=32,client="browser",area={center=[280,0],radius_m=15},watch=["/site/live/*"],start_s=[10,16]}]
radio={backbone={unicast_mbps=117,broadcast_mbps=24,aggregation_frames=16}}
faults=[{at_s=30,for_s=1,action="jam",rate=0.95,target={poles=["pole-1"]}},{at_s=37,for_s=1,action="jam",rate=0.95,target={poles=["pole-1"]}},{at_s=44,for_s=1,action="jam",rate=0.95,target={poles=["pole-1"]}},{at_s=51,for_s=1,action="jam",rate=0.95,target={poles=["pole-1"]}},{at_s=58,for_s=1,action="jam",rate=0.95,target={poles=["pole-1"]}},{at_s=65,for_s=1,action="jam",rate=0.95,target={poles=["pole-1"]}},{at_s=72,for_s=1,action="jam",rate=0.95,target={poles=["pole-1"]}},{at_s=79,for_s=1,action="jam",rate=0.95,target={poles=["pole-1"]}}]
"""


def detect_fault(checkout, is_control):
    summary = run_emulation(checkout, SCENARIO.partition("faults=")[0] if is_control else SCENARIO)
    return summary["herd_swing_count"] > 1


run_case(detect_fault)
