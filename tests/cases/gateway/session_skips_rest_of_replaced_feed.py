#!/usr/bin/python3 -B
"""COR4, COR5: a session on a replaced feed's recording skips to its last segment after an outage.

The first camera lost power, so the poles measure the length. The viewer's pole is cut off for 32 s.
Expected: every segment in order, and then the end.
AREA: gateway. --control stops the first `publish` with SIGINT.
"""
import signal
import threading
import time

from harness.case import log_event, require_condition, run_case
from harness.local_clients import ControlClient
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video

FEED = "/h/live"


def record_session(node, name, headers):
    with ControlClient(node, timeout_s=None) as client:
        client.send_request("play_session", name=name)
        while not headers or not {"result", "error"} & headers[-1].keys():
            headers.append(client.read_message()[0])


def detect_fault(checkout, is_control):
    # p1 is the farthest pole, so it is no custodian.
    nodes = ["camera", "spare", "p2", "p3", "p4"]
    links = [(a, b) for a in nodes for b in nodes if a < b] + [("p1", "p4")]
    with GatewaySite(checkout, [*nodes, "p1"], links) as site:
        site.start_nodes()
        path = create_grey_video("a.y4m", 4)
        camera = site.start_camera("camera", FEED, path)
        first = site.wait_for_stream("p2", FEED, 18)
        if is_control:
            camera.send_signal(signal.SIGINT)
            camera.wait(30)
        camera.kill()
        site.stop_nodes("camera")
        site.start_camera("spare", FEED, path)
        site.wait_for_stream("p1", FEED, 4, excluded_ids=[first["id"]])
        headers = []
        thread = threading.Thread(
            target=record_session, args=("p1", first["versioned_name"], headers), daemon=True
        )
        thread.start()
        time.sleep(4)
        site.partition_nodes("p1")
        time.sleep(32)
        site.heal_partitions()
        thread.join(40)
        numbers = [header["segment"] for header in headers if "segment" in header]
        log_event(numbers, headers[-1])
        require_condition(numbers[:1] == [0], "the session did not start at segment 0")
        if numbers != list(range(max(len(numbers), 18))) or "result" not in headers[-1]:
            return f"the session delivered {numbers} and then {headers[-1]}"


run_case(detect_fault)
