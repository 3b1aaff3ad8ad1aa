#!/usr/bin/python3 -B
"""`publish --live` exits with 0 before any pole has the feed's final revision. AREA: history.

Trigger: a camera's link is down for 2 to 5 s when its feed ends, and the camera is switched off
(SIGTERM) once `publish` has exited with 0. Each camera is one independent trial.
--control omits the outage.
Expected: the poles list the feed as ended, and `get` saves it with status 0 (CUS1, COR11).
"""
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.case import require_condition, run_case
from harness.sites.history import HistorySite
from harness.video import create_distinct_video

OUTAGES_S = {f"c{index}": value for index, value in enumerate((1.8, 2.2, 2.6, 3.6, 4, 4.6) * 2)}


def publish_feed(cluster, node, is_control):
    edges = cluster.list_boundary_edges([node])
    options = ["--live", "--loop", "--preset", "light"]
    process = cluster.spawn_cli(node, "publish", f"/h/{node}", "feed.y4m", *options)
    time.sleep(9.5)
    if not is_control:
        cluster.set_loss(dict.fromkeys(edges, 100))
    process.send_signal(signal.SIGTERM)
    time.sleep(0 if is_control else OUTAGES_S[node])
    cluster.set_loss(dict.fromkeys(edges, 0))
    cluster.finish_cli(process)
    cluster.stop_nodes(node, signal_number=signal.SIGTERM)
    require_condition(process.returncode == 0, f"publish failed: {process.errors}")


def detect_fault(checkout, is_control):
    links = "p0-p1 p1-p2 p0-p2 " + " ".join(f"{node}-p0" for node in OUTAGES_S)
    with HistorySite(checkout, links) as cluster, ThreadPoolExecutor(len(OUTAGES_S)) as pool:
        cluster.start_nodes()
        cluster.wait_for_routes()
        create_distinct_video("feed.y4m", 4)
        list(pool.map(lambda node: publish_feed(cluster, node, is_control), OUTAGES_S))
        time.sleep(15)
        streams = cluster.run_json("p1", "ls")["streams"]
        require_condition(len(streams) == len(OUTAGES_S), "a feed is not listed")
        names = [stream["name"] for stream in streams if stream["segment_count"] is None]
        if not names:
            return None
        status, _, body = cluster.fetch_path("p1", f"/api/streams{names[0]}")
        print("gateway:", status, body.decode()[:600])
        cluster.stop_nodes("p2")
        download = cluster.run_cli("p1", "get", names[0], "-o", "copy.mkv", "--copy", timeout_s=45)
        print(f"with p2 off, get exits with {download.returncode}:", download.result.get("gaps"))
        return f"15 s after `publish` exited with 0, {names} have no end on the poles"


run_case(detect_fault)
