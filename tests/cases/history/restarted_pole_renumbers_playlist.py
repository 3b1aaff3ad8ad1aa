#!/usr/bin/python3 -B
"""A pole that is catching up renumbers a live playlist for good. AREA: history.

Trigger: a pole is off for 12 s, during which the camera restarts its feed. The next request
arrives before the pole is ready. --control delays that request until the pole is ready.
Expected: the player outlasts its pole's restart, and all poles agree on the numbers (GW3).
"""
import contextlib
import re
import signal
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.history import HistorySite
from harness.video import create_distinct_video


def fetch_entries(cluster, pole, path):
    """Returns {media sequence number: segment}, or None after an error."""
    with contextlib.suppress(OSError):
        status, _, body = cluster.fetch_path(pole, path)
        if status == 200:
            first = int(re.search(r"MEDIA-SEQUENCE:(\d+)", body.decode())[1])
            return dict(enumerate(re.findall(r"v=\d+/\d+(?=\.m4s)", body.decode()), first))
    return None


def list_conflicts(left, right):
    """Returns the numbers with two meanings, and the segments with two numbers."""
    return [
        f"{left_number}={left_segment} and {number}={segment}"
        for left_number, left_segment in left.items()
        for number, segment in right.items()
        if (left_number == number) != (left_segment == segment)
    ]


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c-p0 p0-p1 p1-p2 p0-p2 p2-p3 p1-p3") as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        arguments = ["publish", "/h/feed", create_distinct_video("feed.y4m", 4), "--live", "--loop"]
        arguments += ["--preset", "light"]
        feed = cluster.spawn_cli("c", *arguments)
        time.sleep(20)
        version = cluster.run_json("p3", "ls")["streams"][0]["version"]
        path = f"/hls/h/feed/media.m3u8?rewind_s=60&from={version}"
        before = require_condition(fetch_entries(cluster, "p3", path), "no playlist")
        cluster.stop_nodes("p3", signal_number=signal.SIGTERM)
        feed.send_signal(signal.SIGTERM)
        time.sleep(1)
        cluster.spawn_cli("c", *arguments)
        time.sleep(11)
        cluster.start_nodes("p3", should_wait=is_control)
        require_condition(
            wait_until(lambda: fetch_entries(cluster, "p3", path), 20, 0.01), "no playlist"
        )
        time.sleep(6)
        after, other = (fetch_entries(cluster, pole, path) for pole in ("p3", "p1"))
        require_condition(after and other, "no playlist")
        changes, differences = list_conflicts(before, after), list_conflicts(other, after)
        if changes or differences:
            return f"p3 before and after: {changes[:2]}; p1 and p3: {differences[:2]}"


run_case(detect_fault)
