#!/usr/bin/python3 -B
"""PUB2: publishing the same file again makes a new version if the number of usable CPUs differs.

With --control, both commands may use two CPUs.
"""
import json
import os

from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video


def detect_fault(checkout, is_control):
    cpus = sorted(os.sched_getaffinity(0))
    assert len(cpus) >= 2, f"expected at least 2 CPUs, got {cpus}"
    with PublishingSite(checkout) as site:
        site.start_nodes()
        create_numbered_video("clip.mp4", 2)
        versions = []
        for cpu_count in (2, 2 if is_control else 1):
            publish = site.run_cli(
                "camera",
                "publish",
                "/h/clip",
                "clip.mp4",
                "--json",
                wrapper=("taskset", "-c", ",".join(map(str, cpus[:cpu_count]))),
            )
            versions.append(json.loads(publish.output)["stream"]["version"])
        return [] if versions[0] == versions[1] else [f"expected one version, got {versions}"]


run_case(detect_fault)
