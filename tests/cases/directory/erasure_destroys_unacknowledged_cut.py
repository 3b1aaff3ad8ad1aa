#!/usr/bin/python3 -B
"""`withdraw --erase` destroys a cut that it did not list, if fewer than three poles have that cut.

Trigger: the crew and one pole are partitioned from the operator's pole when the crew cuts.
Expected: the command lists the cut or refuses, or the cut is not erased. Control: no partition.
"""
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

POLES = [f"p{index}" for index in range(1, 5)]
SOURCE, CUT = "/h/replay/show", "/h/replay/encore"


def detect_fault(checkout, is_control):
    with DirectorySite(
        checkout, ["crew", *POLES], [("crew", "p1"), *zip(POLES, POLES[1:])]
    ) as site:
        site.start_nodes()
        source = site.publish_clip("crew", SOURCE)
        require_condition(wait_until(lambda: source in site.list_states("p4")), "p4 has no source")
        if not is_control:
            site.partition_nodes("crew", "p1")
        site.spawn_cli("crew", "cut", SOURCE, CUT, "--duration", 2)
        require_condition(wait_until(lambda: site.list_states("p1", CUT)), "p1 has no cut")
        erasure = site.run_cli("p4", "withdraw", SOURCE, "--erase", "--yes")
        if erasure.returncode != 0 or f"  {CUT}/v=" in erasure.errors:
            return []
        site.heal_partitions()
        require_condition(
            wait_until(lambda: site.list_states("p1")[source] != "active", 60),
            "the erasure did not reach p1",
        )
        time.sleep(2)
        states = list(site.list_states("p1", CUT).values())
        if states not in (["active"], ["withdrawn"]):
            return [f"{CUT} was not listed, and is {states}"]
        return []


run_case(detect_fault)
