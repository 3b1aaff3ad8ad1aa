#!/usr/bin/python3 -B
"""NDN2: a stream name within the limit of 240 bytes cannot be published on a node that has a
tunnel with `mtu = 576`.
Expected: the clip is published. Control: the default MTU.
"""
from mesh_harness import Site, SetupError, publish_stream, run_script

NAME = "/h/" + "n" * 230


def check_behavior(checkout, is_control):
    with Site(checkout, ["camera", "pole1"]) as site:
        site.link_nodes("camera", "pole1", **({} if is_control else {"mtu": 576}))
        site.start_nodes()
        publish_stream("camera", "/h/short", 1)
        try:
            return bool(publish_stream("camera", NAME, 1))
        except SetupError as error:
            print(error)
            return False


run_script(check_behavior)
