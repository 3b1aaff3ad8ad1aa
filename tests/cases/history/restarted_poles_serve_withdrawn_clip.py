#!/usr/bin/python3 -B
"""DIR5, DIR2: poles that restart together serve withdrawn video, although they are not cut off.

Three poles of a chain are down during a withdrawal. Their link to the running poles loses 40%.
It is a race, so the script makes up to 30 attempts. --control restarts only the pole at that link.
"""
import time

from harness.case import require_condition, run_case
from harness.sites.history import HistorySite
from harness.video import create_distinct_video


def detect_fault(checkout, is_control):
    restarted_poles = ["p3"] if is_control else ["p3", "p4", "p5"]
    with HistorySite(
        checkout, "c1-p3 p1-p2 p2-p3" if is_control else "c1-p5 p1-p2 p2-p3 p3-p4 p4-p5"
    ) as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        video = create_distinct_video("clip.y4m", 2, amplitude=1)
        names = [
            cluster.run_json("c1", "publish", f"/h/clip/{index}", video)["stream"]["versioned_name"]
            for index in range(30)
        ]
        cluster.stop_nodes("c1")
        cluster.set_loss({("p2", "p3"): 40, ("p3", "p2"): 40})
        for index, name in enumerate(names):
            cluster.stop_nodes(*restarted_poles)
            cluster.run_checked("p2", "withdraw", name)
            time.sleep(1.5)
            started_at = time.monotonic()
            cluster.start_nodes(*restarted_poles, should_wait=False)
            status = None
            while status != 410:
                time.sleep(0.05)
                try:
                    status = cluster.fetch_path(restarted_poles[-1], f"/hls{name}/0.m4s")[0]
                except ConnectionRefusedError:
                    status = None
                elapsed_s = time.monotonic() - started_at
                require_condition(elapsed_s < 60, f"expected status 410 within 60 s, got {status}")
                # DIR2 lets a pole that has found no other pole for 3 s serve from its own records.
                if status == 200 and elapsed_s < 2.5:
                    return (
                        f"{restarted_poles[-1]} served {name} {elapsed_s:.1f} s after its start"
                        f" (attempt {index + 1})"
                    )


run_case(detect_fault)
