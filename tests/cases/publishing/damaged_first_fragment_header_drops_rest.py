#!/usr/bin/python3 -B
"""A zeroed first `moof` header drops the rest of a `-movflags frag_keyframe` file with no notice.

The `moov` box lists the first second. --control zeroes nothing. AREA: publishing.
"""
from harness.case import run_case
from harness.site import list_notices
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, format_ranges


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        with open(
            create_numbered_video("clip.mp4", 8, options=["-movflags", "frag_keyframe"]), "r+b"
        ) as file:
            file.seek(file.read().index(b"moof") - 4)
            file.write(bytes(0 if is_control else 512))
        publish = site.run_cli("camera", "publish", "/h/clip", "clip.mp4")
        if publish.returncode != 0 or list_notices(publish):
            return []
        missing = set(range(240)) - set(site.export_frame_numbers("p1", "/h/clip"))
        return [f"exit 0 without frames {format_ranges(sorted(missing))}"] if missing else []


run_case(detect_fault)
