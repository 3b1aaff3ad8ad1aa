#!/usr/bin/python3 -B
"""After a codec change in an FLV file, the rest of that track is replaced by padding, and
`publish` exits 0."""
from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, format_ranges


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        codec = "libx264" if is_control else "flv"
        first, second = create_numbered_video("a.flv", 4), create_numbered_video(
            "b.flv", 4, 120, options=("-c:v", codec, "-output_ts_offset", 4.1)
        )
        flv_header_size = 13
        with open("joined.flv", "wb") as file:
            file.write(open(first, "rb").read() + open(second, "rb").read()[flv_header_size:])
        publish = site.run_cli("camera", "publish", "/h/clip", "joined.flv", "--preset", "light")
        if publish.returncode == 2 and not is_control:
            return []
        frames = site.export_frame_numbers("camera", "/h/clip")
        return (
            []
            if set(frames) == set(range(240))
            else [f"exit 0 with frames {format_ranges(frames)} of 0-239"]
        )


run_case(detect_fault)
