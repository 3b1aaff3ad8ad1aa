#!/usr/bin/python3 -B
"""PQ video with the BT.2020 constant-luminance matrix is refused, not converted.

--control has the non-constant-luminance matrix.
"""
from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        options = ("-colorspace", "bt2020nc" if is_control else "bt2020c")
        options += ("-color_primaries", "bt2020", "-color_trc", "smpte2084")
        path = create_numbered_video("a.mkv", 2, options=options)
        publish = site.run_cli("camera", "publish", "/h/clip", path, "--preset", "light")
        assert publish.returncode in (0, 2), publish.errors
        return ["the clip is refused with status 2"] if publish.returncode else []


run_case(detect_fault)
