#!/usr/bin/python3 -B
"""NDN2: a stream name within the limit of 240 bytes cannot be published on a node that has a
tunnel with `mtu = 576`.
Expected: the clip is published. Control: the default MTU.
"""
from harness.case import SetupError, run_case
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import publish_stream

NAME = "/h/" + "n" * 230


def detect_fault(checkout, is_control):
    with ForwardingSite(checkout, ["camera", "pole1"]) as site:
        site.link_nodes("camera", "pole1", **({} if is_control else {"mtu": 576}))
        site.start_nodes()
        publish_stream("camera", "/h/short", 1)
        try:
            return not publish_stream("camera", NAME, 1)
        except SetupError as error:
            print(error)
            return True


run_case(detect_fault)
