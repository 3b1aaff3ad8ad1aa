#!/usr/bin/python3 -B
"""Input with a zeroed range or a missing HLS segment is published without its video, and with no
notice."""
import os

from harness.case import run_case
from harness.site import list_notices
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, format_ranges


def zero_range(path, first_offset, end_offset):
    with open(path, "r+b") as file:
        file.seek(first_offset)
        file.write(bytes(end_offset - first_offset))


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        # The containers whose demuxers resynchronise. No audio, whose decoder may notice the
        # damage.
        paths = [
            create_numbered_video(f"middle.{extension}", 12, options=options, has_audio=False)
            for extension, options in (("flv", ()), ("ts", ()), ("webm", ("-c:v", "libvpx")))
        ]
        start_path = create_numbered_video(
            "start.mp4", 12, options=("-movflags", "faststart"), has_audio=False
        )
        playlist_path = create_numbered_video(
            "list.m3u8", 12, options=("-hls_time", 2, "-hls_list_size", 0)
        )
        if not is_control:
            for path in paths:
                size = os.path.getsize(path)
                zero_range(path, size * 4 // 10 // 512 * 512, size * 6 // 10 // 512 * 512)
            offset = open(start_path, "rb").read().index(b"mdat") + 4
            zero_range(start_path, offset, (offset + os.path.getsize(start_path)) // 2)
            os.remove("list2.ts")
        faults = []
        for path in (*paths, start_path, playlist_path):
            publish = site.run_cli("camera", "publish", f"/h/{path}", path, "--preset", "light")
            assert publish.returncode == 0 or (publish.returncode == 2 and not is_control)
            if publish.returncode == 0 and not list_notices(publish):
                frames = site.export_frame_numbers("camera", f"/h/{path}")
                if frames != list(range(360)):
                    faults.append(
                        f"{path}: exit 0 and no notice, frames {format_ranges(frames)[:80]} of"
                        " 0-359"
                    )
        return faults


run_case(detect_fault)
