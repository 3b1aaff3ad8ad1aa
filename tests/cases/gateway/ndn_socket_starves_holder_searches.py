#!/usr/bin/python3 -B
"""One phone's Interests on /ndn make acknowledged replays unavailable, also at other poles.
The phone asks its pole (p6) for far-future segments of a live feed. The replays' publisher has
left, and their three custodians (p1 to p3) are reachable with no loss. HLS clients of p5 and p7
fetch the first segment of each replay. --control sends no Interest.
"""
import concurrent.futures
import contextlib
import itertools
import os
import threading
import time

from harness.case import log_event, require_condition, run_case, wait_until
from harness.sites.gateway import GatewaySite
from harness.tlv import encode_element, encode_number
from harness.video import create_grey_video
from harness.web_clients import ChannelClient

FEED = "/h/live/main"
POLES = [f"p{number}" for number in range(1, 8)]
CLIP_COUNT = 10
SOCKET_COUNT = 4
INTERESTS_PER_SECOND = 2000


def send_interests(site, version, is_sending):
    site.enter_phone_namespace()
    clients = [ChannelClient(site, "p6", path="/ndn") for _ in range(SOCKET_COUNT)]
    prefix = b"".join(encode_element(8, part.encode()) for part in FEED.split("/")[1:])
    prefix += encode_element(54, encode_number(version))
    is_sending.set()
    with contextlib.suppress(OSError):
        for segment in itertools.count(1000):
            name = encode_element(7, prefix + encode_element(58, encode_number(segment)))
            fields = encode_element(10, os.urandom(4)) + encode_element(12, encode_number(10_000))
            clients[segment % SOCKET_COUNT].send_frame(2, encode_element(5, name + fields))
            if segment % (INTERESTS_PER_SECOND // 10) == 0:
                time.sleep(0.1)


def detect_fault(checkout, is_control):
    links = [("camera", "p1"), ("crew", "p1"), *zip(POLES, POLES[1:])]
    settings = {pole: "custody_mb=0" for pole in POLES[3:]}
    with GatewaySite(checkout, ["camera", "crew", *POLES], links, settings) as site:
        site.add_access_link("p6", 1)
        site.start_nodes()
        video_path = create_grey_video("video.y4m", 4)
        site.start_camera("camera", FEED, video_path)
        for index in range(CLIP_COUNT):
            site.publish_file("crew", f"/h/replay/{index}", video_path)
        clips = [site.wait_for_stream("p7", f"/h/replay/{index}") for index in range(CLIP_COUNT)]
        feed = site.wait_for_stream("p7", FEED)
        site.stop_nodes("crew")
        require_condition(
            wait_until(lambda: clips[0]["origin"] not in str(site.get_status("p7")["routes"]), 60),
            "p7 still has a route to the replays' publisher",
        )
        if not is_control:
            is_sending = threading.Event()
            threading.Thread(
                target=send_interests, args=(site, feed["version"], is_sending), daemon=True
            ).start()
            require_condition(is_sending.wait(10), "the /ndn sockets did not open")
        time.sleep(4)
        with concurrent.futures.ThreadPoolExecutor(CLIP_COUNT) as executor:
            futures = []
            for pole, clip in zip(itertools.cycle(["p5", "p7"]), clips):
                futures.append(
                    executor.submit(site.fetch_path, pole, f"/hls{clip['versioned_name']}/0.m4s")
                )
                time.sleep(1.3)
        responses = [future.result() for future in futures]
        log_event("statuses:", [response.status for response in responses])
        log_event("drops at p5:", site.get_status("p5")["drops"])
        if failures := [response for response in responses if response.status != 200]:
            return (
                f"{len(failures)} of {CLIP_COUNT} replays failed:"
                f" {failures[0].body.decode().strip()}"
            )


run_case(detect_fault)
