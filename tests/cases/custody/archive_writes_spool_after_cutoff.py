#!/usr/bin/python3 -B
"""DIR13, EXP1: `export --all` writes a new file of segments from after a revocation's cutoff.

A first export saves the start of a running feed. A second is killed while it fetches the rest. The
key is then revoked with a cutoff before that rest. Expected: the third export writes no file that
starts at or after the cutoff. --control removes FILE.partial first. AREA: custody.
"""
import glob
import json
import shutil
import time

from harness.case import log_event, require_condition, run_case, wait_until
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

EXPORT_ARGUMENTS = ("export", "--all", "-o", "archive")


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["cam", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        video = create_centred_video("input.y4m", 6, amplitude=128)
        site.spawn_cli("cam", "publish", "/h/live", video, "--live", "--loop")
        time.sleep(7)
        cutoff = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        time.sleep(3)
        site.run_checked("p1", *EXPORT_ARGUMENTS)
        time.sleep(12)
        exporter = site.spawn_cli("p1", *EXPORT_ARGUMENTS)
        wait_until(lambda: len(glob.glob("archive/*.partial/*.segment")) >= 3, 15, 0.001)
        exporter.kill()
        exporter.wait()
        require_condition(len(glob.glob("archive/*.mkv")) == 1, "an interrupted second export")
        site.run_checked("p1", "revoke", "keys/cam.cert", "--keep-before", cutoff)
        time.sleep(5)
        digests = require_condition(site.fetch_digests("p1", "/h/live"), "the kept start")
        log_event("lines of SHA256SUMS that the pole serves:", len(digests))
        for path in glob.glob("archive/*.mkv.partial") if is_control else []:
            shutil.rmtree(path)
        result = site.run_cli("p1", *EXPORT_ARGUMENTS, "--json")
        files = json.loads(result.output)["files"]
        log_event([(file["file"], file["segment_count"], file["is_complete"]) for file in files])
        return len(glob.glob("archive/*.mkv")) > 1


run_case(detect_fault)
