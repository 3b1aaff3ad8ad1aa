#!/usr/bin/python3 -B
"""A /channel client that seeks in an ended feed's version is sent the name's running feed instead.

It omits `is_live`, whose default is true. --control sends `is_live: false`. AREA: gateway.
"""
import time

from harness.case import log_event, run_case
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video
from harness.web_clients import ChannelClient

FEED = "/h/live/main"


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["c", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        video_path = create_grey_video("a.y4m", 4)
        site.start_camera("c", FEED, video_path, "--duration", "20").wait(60)
        recording = site.wait_for_stream("p1", FEED, 10)
        time.sleep(8)
        site.start_camera("c", FEED, video_path)
        site.wait_for_stream("p1", FEED, 2, [recording["id"]])
        client = ChannelClient(site, "p1")
        watch = {"name": recording["versioned_name"], **({"is_live": False} if is_control else {})}
        client.send_status(state="starting", request=1, segment=2, watch=watch)
        time.sleep(15)
        summary = [
            (
                message["stream"]["versioned_name"]
                if "stream" in message
                else message.get("number", "end")
            )
            for message in client.list_messages("stream", "segment", "end")
        ]
        log_event(summary)
        if any(str(item).startswith("/") and item != watch["name"] for item in summary):
            return f"asked for {watch['name']} from segment 2, got {summary}"


run_case(detect_fault)
