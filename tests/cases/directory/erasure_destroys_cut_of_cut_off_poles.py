#!/usr/bin/python3 -B
"""DIR10: `withdraw --erase` must not destroy an acknowledged cut that it did not list.

Trigger: the cut's three custodians are partitioned from the operator's pole. The command must
refuse, and list the cut once they are back. Control: no partition.
"""
from lifecycle_site import Site, require_condition, run_script, wait_until

POLES = [f"p{index}" for index in range(1, 6)]
SOURCE, CUT = "/h/replay/show", "/h/replay/encore"


def run_scenario(checkout, is_control):
    with Site(checkout, ["crew", *POLES], [("crew", "p1"), *zip(POLES, POLES[1:])]) as site:

        def erase_source():
            return site.run_cli("p5", "withdraw", SOURCE, "--erase", "--yes")

        site.start_nodes()
        source = site.publish_clip("crew", SOURCE)
        require_condition(
            wait_until(lambda: source in site.list_states("p5")), "p5 lacks the source"
        )
        if not is_control:
            site.partition_nodes("p4", "p5")
        site.require_cli("crew", "cut", SOURCE, CUT, "--duration", 2)
        erasure = erase_source()
        if erasure.returncode != 0 and not is_control:
            if site.list_states("p5")[source] != "active":
                return ["the refused command has changed the source's state"]
            site.heal_partitions()
            erasure = wait_until(lambda: (run := erase_source()).returncode == 0 and run, 60, 2)
        if not erasure or erasure.returncode != 0:
            return ["--erase is refused although all poles are connected"]
        if f"  {CUT}/v=" not in erasure.errors:
            return [f"--erase exited with 0 and did not list {CUT}"]
        if not wait_until(lambda: set(site.list_states("p1").values()) == {"erased"}):
            return [f"the states after --erase are {site.list_states('p1')}"]
        return []


run_script(run_scenario)
