#!/usr/bin/python3 -B
"""COR2, DIR12: with no fault and no loss, phones of a custodian pole never follow a spare camera.

A pole that gets the custody offer before the record's push fetches the record by a query, and then
never pushes it on. It is a race, so the script starts a spare camera on each of up to 14 feeds.
--control attaches the phones to p1, which can get the record only by a push.
"""
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.history import HistorySite
from harness.video import create_distinct_video
from harness.viewers import SessionViewer


def detect_fault(checkout, is_control):
    phone_links = "m1-p1 m2-p1" if is_control else "m1-p2 m2-p3"
    with HistorySite(checkout, f"c1-p1 c2-p1 p1-p2 p2-p3 p3-p4 {phone_links}") as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        video = create_distinct_video("feed.y4m", 10, amplitude=1)
        for index in range(6 if is_control else 14):
            name = f"/h/live/{index}"
            cameras = [cluster.spawn_cli("c1", "publish", name, video, "--live", "--loop")]
            time.sleep(4.5)
            viewers = [SessionViewer(cluster, phone, name) for phone in ("m1", "m2")]
            require_condition(
                wait_until(lambda: all(viewer.positions for viewer in viewers)),
                "the sessions did not start",
            )
            first_version = viewers[0].positions[0][0]
            cameras.append(cluster.spawn_cli("c2", "publish", name, video, "--live", "--loop"))
            have_all_moved = wait_until(
                lambda: all(viewer.positions[-1][0] > first_version for viewer in viewers), 42
            )
            print(name, *(viewer.format_summary() for viewer in viewers), sep="\n  ", flush=True)
            require_condition(
                not any(viewer.exception for viewer in viewers), "a viewer raised an exception"
            )
            if not have_all_moved:
                versions = [
                    cluster.run_json(pole, "ls", name)["streams"][0]["version"]
                    for pole in cluster.poles
                ]
                require_condition(min(versions) > first_version, "the spare camera is not on air")
                return (
                    f"40 s after every pole listed v={versions[0]}, a phone still plays"
                    f" v={first_version} (attempt {index + 1})"
                )
            for camera in cameras:
                camera.terminate()


run_case(detect_fault)
