#!/usr/bin/python3 -B
"""DIR9: `restore` exits with 0 and lists a replay as restored although no node has its video.

Trigger: a clip has a cut. The clip is withdrawn, its publisher leaves, and poles evict it. A second
version of the clip is published and withdrawn too. The operator restores the name.
Expected: status 1, since the cut returns to the catalogue and its first segment was evicted.
Control: there is no second version.
"""
import time

from harness.case import require_condition, run_case
from harness.sites.directory import DirectorySite

SOURCE, CUT, POLES = "/h/replay/match", "/h/replay/goal", ["p1", "p2", "p3"]


def detect_fault(checkout, is_control):
    settings = {pole: "custody_mb=2" for pole in POLES}
    with DirectorySite(checkout, ["crew", "editor", *POLES], settings=settings) as site:
        site.start_nodes()
        site.publish_clip("crew", SOURCE)
        cut = site.run_json("crew", "cut", SOURCE, CUT, "--last", 2)["stream"]["versioned_name"]
        site.stop_nodes("crew")
        site.run_checked("p1", "withdraw", SOURCE)
        clip_bytes = 0
        for seed in range(1, 30):
            site.publish_clip("editor", f"/h/replay/other-{seed}", seed=seed)
            used_bytes = site.get_status("p1")["custody_used_bytes"]
            clip_bytes = clip_bytes or used_bytes
            if used_bytes + 2.05 * clip_bytes > 2 << 20:
                break
        site.publish_clip("editor", "/h/replay/last" if is_control else SOURCE, seed=99)
        site.run_checked("p1", "withdraw", SOURCE)
        # The restart empties the caches.
        site.stop_nodes(*POLES)
        site.start_nodes(*POLES)
        site.wait_for_neighbors("p1", 3)
        restore = site.run_cli("p1", "restore", SOURCE)
        time.sleep(2)
        require_condition(site.list_unserved_segments("p2", cut, 1), "the cut was not evicted")
        site.run_cli("p2", "ls", CUT)
        if restore.returncode == 0:
            return [f"`restore` exited with 0 and listed {cut}, which no node has"]
        return []


run_case(detect_fault)
