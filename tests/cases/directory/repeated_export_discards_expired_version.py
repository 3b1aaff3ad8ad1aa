#!/usr/bin/python3 -B
"""EXP5, export.md "Resuming": a repeat keeps the segments that have expired meanwhile.

A feed has two versions. `export` is interrupted once FILE.partial has the whole first one.
Trigger: the first version's retention ends before the repeat. Control: it has no retention.
Harness: tests/cases/directory.
"""
import glob
import json
import os
import time
from harness.case import log_event, require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite
from harness.video import create_video

NAME = "/h/live/main"


def list_spool():
    return glob.glob("feed.mkv.partial/*.segment")


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        for seed, options in enumerate([() if is_control else ("--retention", "35s"), ()]):
            video = create_video(f"{seed}.y4m", 6, seed)
            site.run_checked("camera", "publish", NAME, video, "--live", *options)
        first_version = min(site.list_states("p1"), key=lambda name: int(name.split("=")[1]))
        arguments = ("export", NAME, "--copy", "-o", "feed.mkv", "--json")
        export = site.spawn_cli("p1", *arguments)
        wait_until(lambda: len(list_spool()) >= 6, 10, 0.0005)
        export.kill()
        export.wait()
        require_condition(len(list_spool()) == 6, f"the spool has {list_spool()}")
        require_condition(not os.path.exists("feed.mkv"), "export ended before the signal")
        log_event("interrupted; the spool has all 6 segments")
        if is_control:
            time.sleep(35)
        else:
            require_condition(
                wait_until(lambda: site.list_states("p1")[first_version] == "expired", 60),
                f"{first_version} has not expired",
            )
        export = site.run_cli("p1", *arguments)
        duration_s = json.loads(export.output).get("duration", 0)
        if duration_s < 12:
            return [
                f"the repeat exited with {export.returncode} and saved {duration_s} of 12 s; "
                f"{len(list_spool())} segments remain in the spool"
            ]
        return []


run_case(detect_fault)
