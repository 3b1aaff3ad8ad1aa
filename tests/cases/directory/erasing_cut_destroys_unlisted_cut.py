#!/usr/bin/python3 -B
"""DIR10, CUS9: `withdraw CUT --erase` destroys the segments of another cut that it did not list.

Trigger: with no pole in range, the camera cuts its own clip, and a crew node cuts that of a laptop
that has left. The sources expire, the operator erases an overlapping cut of each, and both nodes
return. With one source, the camera's copy would hide the loss of the crew's cut.
Expected: the camera's cut plays, and so does the crew's unless `cut` said that it published
nothing. Control: the operator withdraws without --erase.
"""
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

SOURCES = {"crew": "/h/replay/heat", "camera": "/h/replay/match"}
PUBLISHERS = {"crew": "laptop", "camera": "camera"}
UNLISTED_CUTS = {"crew": "/h/replay/goal", "camera": "/h/replay/save"}


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "crew", "laptop", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        versions = []
        for node, source in SOURCES.items():
            publisher = PUBLISHERS[node]
            versions.append(site.publish_clip(publisher, source, "--retention", 20, duration_s=8))
            site.run_checked(publisher, "cut", source, f"{source}-foul", "--last", 2)
        site.stop_nodes("laptop")
        site.partition_nodes(*UNLISTED_CUTS)
        commands = {
            name: site.spawn_cli(node, "cut", SOURCES[node], name, "--last", 6, "--timeout", 2)
            for node, name in UNLISTED_CUTS.items()
        }
        names = []
        for name, command in commands.items():
            if "nothing was published" not in site.finish_cli(command).errors:
                names.append(name)
            elif command.returncode != 1:
                return [f"the refused cut {name} exits with {command.returncode}; expected 1"]
        require_condition(site.list_states("camera", UNLISTED_CUTS["camera"]), "camera has no cut")
        require_condition(
            wait_until(
                lambda: {site.list_states("p1")[version] for version in versions} == {"cut_source"},
                40,
            ),
            "no expiry",
        )
        options = [] if is_control else ["--erase", "--yes"]
        for source in SOURCES.values():
            site.run_checked("p1", "withdraw", f"{source}-foul", *options)
        time.sleep(3)
        site.heal_partitions()
        require_condition(
            wait_until(lambda: all(site.list_states("p2", name) for name in names), 30), "no cut"
        )
        time.sleep(10)
        site.stop_nodes(*UNLISTED_CUTS)
        listed_names = [name for name in UNLISTED_CUTS.values() if site.list_states("p2", name)]
        if listed_names != names:
            return [f"the cuts are {listed_names}; expected {names}"]
        return [
            f"{name} cannot be fetched"
            for index, name in enumerate(names)
            if site.run_cli("p2", "get", name, "--raw", f"raw-{index}", "--timeout", 8).returncode
        ]


run_case(detect_fault)
