#!/usr/bin/python3 -B
"""PQ video with the BT.2020 constant-luminance matrix is refused, not converted.

--control has the non-constant-luminance matrix.
"""
from media_site import Site, create_video, run_case


def check_behaviour(checkout, is_control):
    with Site(checkout) as site:
        site.start_nodes()
        options = ("-colorspace", "bt2020nc" if is_control else "bt2020c")
        options += ("-color_primaries", "bt2020", "-color_trc", "smpte2084")
        path = create_video("a.mkv", 2, options=options)
        publish = site.run_cli("camera", "publish", "/h/clip", path, "--preset", "light")
        assert publish.returncode in (0, 2), publish.errors
        return ["the clip is refused with status 2"] if publish.returncode else []


run_case(check_behaviour)
