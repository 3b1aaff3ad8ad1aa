#!/usr/bin/python3 -B
"""CUS1, GW1, PUB7: after a camera delivers a backlog, a relay refuses the feed's segments as not
yet published.

The relay has `custody_mb = 0`, like a full pole. The feed starts with 100 segments at once, as
`publish --live` does after its daemon was down for 200 s. Expected: three poles acknowledge them
within 60 s. Control: 25 segments.
"""
import os
import time
from harness.case import require_condition, run_case
from harness.local_clients import ControlClient
from harness.sites.directory import DirectorySite

NAME = "/h/live/main"


def detect_fault(checkout, is_control):
    links = [("camera", "p0"), ("p0", "p1"), ("p1", "p2"), ("p2", "p3")]
    with DirectorySite(
        checkout, ["camera", "p0", "p1", "p2", "p3"], links, {"p0": "custody_mb=0"}
    ) as site:
        site.start_nodes()
        template_name = site.publish_clip("camera", "/h/template")
        template = site.get_reply("camera", "resolve_name", name=template_name, timeout=5)["result"]
        backlog_count = 25 if is_control else 100
        with ControlClient("camera") as client:
            client.call_method(
                "start_publication",
                description=dict(template, name=NAME, kind="live"),
                retention=None,
            )
            for index in range(backlog_count):
                reply, _ = client.call_method(
                    "append_segment", [os.urandom(1000) for _ in range(4)]
                )
                require_condition("error" not in reply, f"append_segment failed: {reply}")
                time.sleep(0.03)  # About the time that `publish` needs for a segment of 750 kB.
            for _ in range(30):
                client.call_method("append_segment", [os.urandom(1000) for _ in range(4)])
                time.sleep(2)
                publication = site.get_publication("camera", NAME)
                if publication["fully_acknowledged_count"] >= backlog_count:
                    return []
            name, segment = (
                publication["stream"]["versioned_name"],
                publication["segment_count"] - 5,
            )
            reply = site.get_reply(
                "p3",
                "fetch_segment",
                name=name,
                segment=segment,
                layer_count=1,
                is_playback=False,
                timeout=5,
            )
            return [
                f"after 60 s, {publication['fully_acknowledged_count']} of"
                f" {publication['segment_count']} segments are acknowledged; a fetch of segment"
                f" {segment} gives {reply}"
            ]


run_case(detect_fault)
