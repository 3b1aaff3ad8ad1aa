#!/usr/bin/python3 -B
"""DIR10, CUS9: `withdraw SOURCE --erase` destroys the segments of a cut that it did not list.

Trigger: with no pole in range, the camera cuts its own clip, and a crew node cuts that of a laptop
that has left. The operator erases both clips, the nodes return, the operator restores the names,
and the nodes stop. With one source, the camera's copy would hide the loss of the crew's cut.
Expected: the camera's cut plays, and so does the crew's unless `cut` said that it published
nothing. Control: the operator withdraws without --erase, and a `cut` that waits for the crew's
return must play too.
"""
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

SOURCES = {"crew": "/h/replay/heat", "camera": "/h/replay/match"}
CUTS = {"crew": "/h/replay/goal", "camera": "/h/replay/save"}


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "crew", "laptop", "p1", "p2", "p3"]) as site:

        def spawn_cut(node, timeout_s):
            arguments = [SOURCES[node], CUTS[node], "--last", 2, "--timeout", timeout_s]
            return site.spawn_cli(node, "cut", *arguments)

        site.start_nodes()
        site.publish_clip("laptop", SOURCES["crew"], duration_s=4)
        site.publish_clip("camera", SOURCES["camera"], duration_s=4, seed=1)
        require_condition(
            wait_until(lambda: site.list_states("crew", SOURCES["crew"])), "no source"
        )
        site.stop_nodes("laptop")
        site.partition_nodes(*CUTS)
        crew_cut = spawn_cut("crew", 60 if is_control else 2)
        site.finish_cli(spawn_cut("camera", 2))
        require_condition(site.list_states("camera", CUTS["camera"]), "camera has no cut")
        if is_control:
            for source in SOURCES.values():
                site.run_checked("p1", "withdraw", source)
            site.run_checked("p1", "restore", SOURCES["crew"])
            time.sleep(15)
        else:
            site.finish_cli(crew_cut)
            for source in SOURCES.values():
                site.run_checked("p1", "withdraw", source, "--erase", "--yes")
            time.sleep(3)
        site.heal_partitions()
        names = list(CUTS.values())
        if is_control:
            site.finish_cli(crew_cut)
        elif "nothing was published" in crew_cut.errors:
            if crew_cut.returncode != 1:
                return [f"the refused cut exited with {crew_cut.returncode}; expected 1"]
            require_condition(
                wait_until(lambda: "erased" in site.list_states("crew").values(), 30), "no sync"
            )
            if site.list_states("crew", CUTS["crew"]):
                return ["the refused cut exists"]
            names.remove(CUTS["crew"])
        require_condition(
            wait_until(lambda: all(site.list_states("p1", name) for name in names), 30), "no cut"
        )
        time.sleep(10)
        for source in SOURCES.values():
            site.run_cli("p1", "restore", source)
        time.sleep(10)
        site.stop_nodes(*CUTS)
        return [
            f"{name} cannot be fetched"
            for index, name in enumerate(names)
            if site.run_cli("p1", "get", name, "--raw", f"raw-{index}", "--timeout", 8).returncode
        ]


run_case(detect_fault)
