#!/usr/bin/python3 -B
"""EXP7, EXP8: an archive keeps a gap for good, although the poles serve the missing segment.

The spool of a clip with --retention lacks its first segment. All poles are off past the retention
period, which does not count for them, while the archive is repeated on the operator's node.
Expected: once they are back, the archive has the whole clip. --control omits that repeat.
"""
import glob
import json
import os
import signal

from harness.case import require_condition, run_case, wait_until
from harness.sites.custody import CustodySite
from harness.video import create_centred_video
from interrupted_archive import EXPORT_ARGUMENTS, interrupt_export

POLES = ["p1", "p2", "p3"]
SEGMENT_COUNT = 5


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["cam", "op", *POLES]) as site:

        def wait_for_state(state):
            def has_state():
                return f" {state} " in site.run_cli("op", "ls", "--all", is_quiet=True).output

            require_condition(wait_until(has_state, 60), f"the state {state} on op")

        def export_archive():
            process = site.run_cli("op", *EXPORT_ARGUMENTS, "--json")
            files = json.loads(process.output)["files"]
            return process.returncode, sum(file["segment_count"] for file in files)

        site.start_nodes()
        video = create_centred_video("input.y4m", 2 * SEGMENT_COUNT, amplitude=128)
        site.run_checked("cam", "publish", "/h/clip", video, "--preset=light", "--retention=45")
        wait_for_state("active")
        interrupt_export(site, 2)
        site.stop_nodes("cam", *POLES, signal_number=signal.SIGTERM)
        os.remove(min(glob.glob("archive/*.partial/*.segment")))
        wait_for_state("expired")
        if not is_control:
            require_condition(export_archive()[0] == 3, "status 3 with no pole")
        site.start_nodes(*POLES)
        wait_for_state("active")
        return export_archive() != (0, SEGMENT_COUNT)


run_case(detect_fault)
