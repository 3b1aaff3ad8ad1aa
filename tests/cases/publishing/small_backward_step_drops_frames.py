#!/usr/bin/python3 -B
"""A backward timestamp step of under 0.5 s in MPEG-TS drops that much video, with no notice."""
from harness.case import run_case
from harness.site import list_notices
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, format_ranges


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        offset_s = 3.0 if is_control else 3.7
        parts = create_numbered_video("a.ts", 4), create_numbered_video(
            "b.ts", 4, 120, options=("-output_ts_offset", offset_s)
        )
        with open("joined.ts", "wb") as file:
            file.writelines(open(part, "rb").read() for part in parts)
        publish = site.run_cli("camera", "publish", "/h/clip", "joined.ts", "--preset", "light")
        assert publish.returncode == 0
        frames = site.export_frame_numbers("camera", "/h/clip")
        if set(frames) == set(range(240)):
            return []
        return [f"frames {format_ranges(frames)} of 0-239; notices: {list_notices(publish)}"]


run_case(detect_fault)
