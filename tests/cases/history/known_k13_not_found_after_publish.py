#!/usr/bin/python3 -B
"""K13 (DIR4): a connected pole answers `not_found` after `publish` has exited 0.

Five of the links lose 40%. `get` must never give `not_found`, and must succeed within 60 s.
--control has no loss, and waits 5 s before `get`.
"""
import itertools
import time

from harness.case import run_case
from harness.sites.history import HistorySite
from harness.video import create_distinct_video


def detect_fault(checkout, is_control):
    with HistorySite(
        checkout, "c1-p1 " + " ".join(f"p{index}-p{index + 1}" for index in range(1, 6))
    ) as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        cluster.set_loss(
            {
                edge: 0 if is_control else 40
                for link in cluster.links[1:]
                for edge in (link, link[::-1])
            }
        )
        video, deadline = create_distinct_video("clip.y4m", 2, amplitude=1), time.monotonic() + (
            40 if is_control else 160
        )
        for index in range(1000):
            name = f"/h/clip/{index}"
            cluster.run_checked("c1", "publish", name, video)
            published_at = time.monotonic()
            time.sleep(5 if is_control else 0)
            for attempt in itertools.count():
                process = cluster.run_cli("p6", "get", name, "--raw", f"raw-{index}-{attempt}")
                if process.returncode == 0:
                    break
                code = process.result.get("error", {}).get("code")
                elapsed_s = time.monotonic() - published_at
                if code == "not_found" or elapsed_s > 60:
                    return f"get of clip {index} gave {code} {elapsed_s:.1f} s after publish exited"
            if time.monotonic() > deadline:
                return None
            time.sleep(3)


run_case(detect_fault)
