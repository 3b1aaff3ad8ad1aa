#!/usr/bin/python3 -B
"""DIR15: a feed whose key has expired is listed with the segments that it has.

A camera dies 15 s before `set-time` ends its key on p4. Trigger: its custodians p1-p3 are off
during `set-time`, and then return. Control: they stay on.
"""
import time
from harness.case import run_case
from harness.credentials import shorten_certificate
from harness.sites.directory import DirectorySite

NAME, CUSTODIANS = "/h/live/main", ["p1", "p2", "p3"]


def detect_fault(checkout, is_control):
    with DirectorySite(
        checkout, ["camera", *CUSTODIANS, "p4"], settings={"p4": "custody_mb=0"}
    ) as site:
        shorten_certificate("camera")
        site.start_nodes()
        feed = site.start_feed("camera", NAME)
        versioned_name = site.wait_for_acknowledgements("camera", NAME, 2)["stream"][
            "versioned_name"
        ]
        site.stop_nodes("camera", *([] if is_control else CUSTODIANS))
        feed.kill()
        time.sleep(15)
        site.run_checked("p4", "set-time")
        if not is_control:
            site.start_nodes(*CUSTODIANS)
        site.wait_for_neighbors("p4", 3)
        time.sleep(5)
        (stream,) = site.run_json("p4", "ls")["streams"]
        reply = site.get_reply(
            "p4",
            "fetch_segment",
            name=versioned_name,
            segment=stream["segment_count"] - 1,
            layer_count=1,
            is_playback=False,
            timeout=5,
        )
        if "error" not in reply:
            return []
        return [f"`ls` lists {stream['segment_count']} segments, but the last gives {reply}"]


run_case(detect_fault)
