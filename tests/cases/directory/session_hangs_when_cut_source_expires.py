#!/usr/bin/python3 -B
"""A session must end when the retention period of its clip does.

Trigger: the clip has a cut, so its state becomes `cut_source`. Control: it has none.
"""
import time
from harness.case import log_event, run_case
from harness.local_clients import ControlClient
from harness.sites.directory import DirectorySite

NAME = "/h/replay/match"
SESSION_TIMEOUT_S = 75


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        site.publish_clip("crew", NAME, "--retention", "15", duration_s=40)
        if not is_control:
            site.run_checked("crew", "cut", NAME, "/h/replay/goal", "--duration", "2")
        deadline = time.monotonic() + SESSION_TIMEOUT_S
        with ControlClient("p2") as client:
            client.send_request("play_session", name=NAME)
            while time.monotonic() < deadline:
                if event := client.read_message()[0]:
                    log_event(str(event)[:100])
                if "result" in event or "error" in event:
                    return []
        return [
            f"the session of a 40 s clip has not ended after {SESSION_TIMEOUT_S} s; states:"
            f" {site.list_states('p2')}"
        ]


run_case(detect_fault)
