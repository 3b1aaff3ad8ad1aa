#!/usr/bin/python3 -B
"""PUB9: `cut --last 20 --duration 4` publishes another range, with is_shortened false, after a
camera restart.
A feed of 24 s is restarted after 16 s; with --control, it has one version. The requested range is
4 s to 8 s. Publishing that range, failing, or warning with is_shortened are all accepted.
"""
import json

from harness.case import run_case
from harness.site import list_notices
from harness.sites.publishing import PublishingSite
from harness.video import FRAME_RATE, create_numbered_video, format_ranges, read_frame_numbers

RANGE_OPTIONS = ("--last", 20, "--duration", 4)
EXPECTED_FRAMES = range(4 * FRAME_RATE, 8 * FRAME_RATE)


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        for start_s, duration_s in [(0, 24)] if is_control else [(0, 16), (16, 8)]:
            path = create_numbered_video("input.mp4", duration_s, start_s * FRAME_RATE)
            site.run_checked("camera", "publish", "/h/live", path, "--live")
        site.run_checked("camera", "get", "/h/live", *RANGE_OPTIONS, "--copy", "-o", "get.mkv")
        print(
            "get with the same range options saves frames",
            format_ranges(read_frame_numbers("get.mkv")),
        )
        cut = site.run_cli("camera", "cut", "/h/live", "/h/replay", *RANGE_OPTIONS, "--json")
        if cut.returncode != 0:
            assert not is_control, cut.errors
            return []
        is_shortened = json.loads(cut.output)["is_shortened"]
        observed = site.export_frame_numbers("p1", "/h/replay")
        print(f"    is_shortened={is_shortened}; the cut has frames {format_ranges(observed)}")
        if is_shortened or list_notices(cut) or set(EXPECTED_FRAMES) <= set(observed):
            return []
        return [
            f"exit 0 and no warning; expected frames {format_ranges(EXPECTED_FRAMES)}, "
            f"observed {format_ranges(observed)}"
        ]


run_case(detect_fault)
