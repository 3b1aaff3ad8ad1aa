#!/usr/bin/python3 -B
"""K1 (B3, CUS1): fetches of an acknowledged clip end in `no_route` although its three custodians
run.
A chain of ten poles has 5 Mbit/s links with 40% loss, and the publisher is gone. 400 HTTP clients
request segments of a dead camera's feed. Every segment of the clip must arrive within three
attempts, none of which may end in `no_route`. --control has no such clients.
"""
import collections
import contextlib
import http.client
import random
import threading
import time

from harness.case import run_case
from harness.sites.history import HistorySite
from harness.video import create_distinct_video

LOSS_PERCENTAGE, MBPS = 40, 5
ATTEMPT_COUNT, FETCH_TIMEOUT_S = 3, 240


def detect_fault(checkout, is_control):
    with HistorySite(
        checkout, "c1-p1 " + " ".join(f"p{index}-p{index + 1}" for index in range(1, 10)), mbps=MBPS
    ) as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        clip = cluster.run_json(
            "c1", "publish", "/h/clip", create_distinct_video("clip.y4m", 120, 1, 1, 16)
        )["stream"]
        publisher = cluster.spawn_cli(
            "c1", "publish", "/h/live", create_distinct_video("feed.y4m", 20, 1, 1), "--live"
        )
        time.sleep(7)
        publisher.kill()
        feed = cluster.get_status("c1")["publications"][-1]["stream"]
        cluster.stop_nodes("c1")
        cluster.set_loss(
            {edge: LOSS_PERCENTAGE for link in cluster.links for edge in (link, link[::-1])}
        )
        stop_event = threading.Event()

        def send_requests():
            while not stop_event.wait(0.1):
                with contextlib.suppress(OSError, http.client.HTTPException):
                    cluster.fetch_path(
                        random.choice(cluster.poles[3:]),
                        f"/hls{feed['versioned_name']}/{random.randrange(10, 5000)}.m4s",
                    )

        for _ in range(0 if is_control else 400):
            threading.Thread(target=send_requests, daemon=True).start()
        time.sleep(15)
        outcomes, deadline = collections.Counter(), time.monotonic() + FETCH_TIMEOUT_S

        def fetch_segment(segment):
            reply, _ = cluster.call_method(
                "p10",
                "fetch_segment",
                name=clip["versioned_name"],
                segment=segment,
                layer_count=1,
                is_playback=False,
                timeout=10,
            )
            outcome = reply.get("error", {}).get("code", "data")
            outcomes[outcome] += 1
            return outcome == "data"

        for segment in range(clip["segment_count"]):
            if time.monotonic() > deadline or not any(
                fetch_segment(segment) for _ in range(ATTEMPT_COUNT)
            ):
                break
        print(dict(outcomes), "routes on p10:", len(cluster.get_status("p10")["routes"]))
        stop_event.set()
        if outcomes["no_route"]:
            return f"{outcomes['no_route']} fetches of acknowledged segments ended in no_route"
        if outcomes["data"] < clip["segment_count"]:
            return (
                f"acknowledged segment {outcomes['data']} of {clip['segment_count']} did not arrive"
                f" within {ATTEMPT_COUNT} attempts, or {FETCH_TIMEOUT_S} s for all"
            )


run_case(detect_fault)
