#!/usr/bin/python3 -B
"""A repeated `publish --retention` exits with 0 before any pole has the renewal. AREA: history.

Trigger: a publisher's link is down for 2 to 5 s when the repeat starts, and the publisher is
switched off (SIGTERM) once `publish` has exited with 0. Each publisher is one independent trial.
--control omits the outage.
Expected: the clip plays for a whole retention period after the repeat (DIR7, CUS1).
"""
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.case import require_condition, run_case
from harness.sites.history import HistorySite
from harness.video import create_distinct_video

RETENTION_S = 50
OUTAGES_S = {f"c{index}": value for index, value in enumerate((1.8, 2.2, 2.6, 3.6, 4, 4.6) * 2)}


def list_arguments(node):
    options = ["--preset", "light", "--retention", f"{RETENTION_S}s", "--timeout", 30]
    return ["publish", f"/h/{node}", "clip.y4m", *options]


def repeat_publication(cluster, node, is_control):
    edges = cluster.list_boundary_edges([node])
    if not is_control:
        cluster.set_loss(dict.fromkeys(edges, 100))
    start_time = time.monotonic()
    process = cluster.spawn_cli(node, *list_arguments(node))
    time.sleep(0 if is_control else OUTAGES_S[node])
    cluster.set_loss(dict.fromkeys(edges, 0))
    cluster.finish_cli(process)
    cluster.stop_nodes(node, signal_number=signal.SIGTERM)
    require_condition(process.returncode == 0, f"the repeat failed: {process.errors}")
    return start_time


def detect_fault(checkout, is_control):
    links = "p0-p1 p1-p2 p0-p2 " + " ".join(f"{node}-p0" for node in OUTAGES_S)
    with HistorySite(checkout, links) as cluster, ThreadPoolExecutor(len(OUTAGES_S)) as pool:
        cluster.start_nodes()
        cluster.wait_for_routes()
        create_distinct_video("clip.y4m", 2)
        list(pool.map(lambda node: cluster.run_json(node, *list_arguments(node)), OUTAGES_S))
        first_time = time.monotonic()
        time.sleep(25)
        repeat_times = list(
            pool.map(lambda node: repeat_publication(cluster, node, is_control), OUTAGES_S)
        )
        time.sleep(max(0, first_time + RETENTION_S + 2 - time.monotonic()))
        faults = []
        for node, repeat_time in zip(OUTAGES_S, repeat_times):
            download = cluster.run_cli("p1", "get", f"/h/{node}", "-o", f"{node}.mkv", "--copy")
            age_s = time.monotonic() - repeat_time
            require_condition(age_s < RETENTION_S, "the check came after the retention period")
            if download.returncode != 0:
                faults.append(
                    f"outage of {OUTAGES_S[node]} s: {age_s:.0f} s after a repeat with --retention "
                    f"{RETENTION_S}s, get exits with {download.returncode}: {download.result}"
                )
        return "\n".join(faults)


run_case(detect_fault)
