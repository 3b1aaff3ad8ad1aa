#!/usr/bin/python3 -B
"""`revoke --keep-before T` must end a running feed at T.

Trigger: the feed stalls from 24 s before T until 2 s after it, as on a suspended computer.
Control: it does not stall. The script publishes through the control protocol, because SIGSTOP,
unlike a suspend, lets the clock of `publish` advance.
"""
import os
import time
from harness.case import require_condition, run_case
from harness.local_clients import ControlClient
from harness.sites.directory import DirectorySite

NAME = "/h/live/main"
# The tolerance of the first revision's schedule, and one segment in progress at the cutoff.
MARGIN_SEGMENT_COUNT = 3


def append_segments(client, segment_count):
    for _ in range(segment_count):
        reply, _ = client.call_method("append_segment", [os.urandom(1000) for _ in range(4)])
        require_condition("error" not in reply, f"append_segment failed: {reply}")
        time.sleep(2)


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        template_name = site.publish_clip("camera", "/h/template")
        template = site.get_reply("camera", "resolve_name", name=template_name, timeout=5)["result"]
        earlier_count = 14 if is_control else 2
        total_count = earlier_count + 10
        with ControlClient("camera") as client:
            client.call_method(
                "start_publication",
                description=dict(template, name=NAME, kind="live"),
                retention=None,
            )
            append_segments(client, earlier_count)
            time.sleep(0 if is_control else 24)
            cutoff = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime())
            time.sleep(2)
            append_segments(client, total_count - earlier_count)
            versioned_name = site.wait_for_acknowledgements("camera", NAME, total_count)["stream"][
                "versioned_name"
            ]
            site.run_checked("p1", "revoke", "keys/camera.cert", "--keep-before", cutoff)
        time.sleep(2)
        unserved = site.list_unserved_segments("p2", versioned_name, total_count)
        served = [
            segment for segment in range(earlier_count, total_count) if segment not in unserved
        ]
        if len(served) <= MARGIN_SEGMENT_COUNT:
            return []
        return [f"segments {served} were signed after the cutoff and are still served"]


run_case(detect_fault)
